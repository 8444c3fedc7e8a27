package shard

import "fmt"

// damagedStateError is the value of a panic that a stored row has caused. It implements multiraft.StateDamage.
// A panic that a command causes must not use it: every replica would meet it, and a replacement would too.
type damagedStateError struct{ error }

func (e damagedStateError) DescribeStateDamage() string { return e.Error() }

// mustDecodeRow is for a value that was read from this replica's storage.
func mustDecodeRow[T any, P decoder[T]](encoded []byte) P {
	row := P(new(T))
	if err := row.UnmarshalVT(encoded); err != nil {
		panic(damagedStateError{fmt.Errorf("decode a row with a %T: %w", row, err)})
	}
	return row
}
