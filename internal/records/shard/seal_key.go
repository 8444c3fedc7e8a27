package shard

import "google.golang.org/protobuf/encoding/protowire"

// sealKeyIDField is the number of Command.seal_key_id.
const sealKeyIDField = 13

// FindSealKeyID returns the key that an encoded command seals with, or "". It does not decode the command's steps.
func FindSealKeyID(command []byte) string {
	for {
		number, _, length := protowire.ConsumeField(command)
		if length < 0 {
			return ""
		}
		if number == sealKeyIDField {
			keyID, _ := protowire.ConsumeString(command[protowire.SizeTag(number):])
			return keyID
		}
		command = command[length:]
	}
}
