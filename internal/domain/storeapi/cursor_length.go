package storeapi

// MaxFeedCursorLengthPerShard bounds the characters that each shard adds to a cursor of the feed, with deferred purges
// in both logs or with one range of each kind.
const MaxFeedCursorLengthPerShard = 80
