package problem

// ReasonRestoring means that a full restore from a backup is unfinished.
const ReasonRestoring Reason = "restoring"
