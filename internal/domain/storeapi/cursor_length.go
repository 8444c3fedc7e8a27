package storeapi

// MaxFeedCursorLengthPerShard bounds the characters that each shard adds to a cursor of the feed.
const MaxFeedCursorLengthPerShard = 80
