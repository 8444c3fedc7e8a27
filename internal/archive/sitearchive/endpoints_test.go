package sitearchive

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesMayHaveDifferentEndpoints(t *testing.T) {
	attached := JoinEndpoints([]string{"http://second", "", "http://first", "http://second"})
	require.Equal(t, "http://first http://second", attached)
	require.False(t, IsOtherEndpoint(attached, "http://second"))
	require.True(t, IsOtherEndpoint(attached, "http://third"))
	require.False(t, IsOtherEndpoint(JoinEndpoints([]string{"", ""}), "http://third"))
}
