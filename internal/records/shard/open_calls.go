package shard

import "container/list"

// openCalls holds the reply functions of unanswered calls. The end of leadership drops the callbacks that
// would answer them, so they are refused then, and their callers need not wait for a timeout.
type openCalls struct{ replies list.List }

// trackCall returns a function that passes the first answer to reply and drops any other.
func (c *openCalls) trackCall(reply func(*Reply)) func(*Reply) {
	element := c.replies.PushBack(nil)
	replyOnce := func(answer *Reply) {
		if element != nil {
			c.replies.Remove(element)
			element = nil
			reply(answer)
		}
	}
	element.Value = replyOnce
	return replyOnce
}

func (c *openCalls) refuseCalls() {
	for c.replies.Len() > 0 {
		c.replies.Front().Value.(func(*Reply))(&Reply{IsRefused: true})
	}
}
