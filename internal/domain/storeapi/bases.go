package storeapi

import "serafin.example/store/internal/base/ids"

// MinBaseSize is the size below which the messages that read a base cost more than its bytes on the link.
const MinBaseSize = 16 << 10

// Bases maps a file to a shorter file of its tenant that it probably starts with. It is only a hint.
type Bases map[ids.FileKey]ids.FileInfo
