package transport_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMethodValuesAreUnique(t *testing.T) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, "methods.go", nil, 0)
	require.NoError(t, err)
	table, err := new(types.Config).Check("transport", files, []*ast.File{file}, nil)
	require.NoError(t, err)
	namesByValue := map[string]string{}
	for _, name := range table.Scope().Names() {
		if method, isConstant := table.Scope().Lookup(name).(*types.Const); isConstant {
			value := method.Val().String()
			require.Empty(t, namesByValue[value], "%s repeats the value %s", name, value)
			namesByValue[value] = name
		}
	}
	require.NotEmpty(t, namesByValue)
}
