package cli

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/inputfield"
)

// ParseKeyValue splits KEY=VALUE at the first equals sign.
func ParseKeyValue(text string) (key, value string, err error) {
	key, value, isFound := strings.Cut(text, "=")
	if !isFound || key == "" {
		return "", "", fmt.Errorf("%q is not of the form KEY=VALUE", text)
	}
	return key, value, nil
}

// ParseParty parses one CSV record such as `id=tenant,email=ada@example.com,"name=Lovelace, Ada",role=signer,order=2`.
func ParseParty(text string) (party client.Party, err error) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.TrimLeadingSpace = true
	fields, err := reader.Read()
	if err != nil {
		return party, fmt.Errorf("expected comma-separated KEY=VALUE fields: %w", err)
	}
	if _, err := reader.Read(); !errors.Is(err, io.EOF) {
		return party, fmt.Errorf("party %q has several lines; separate its fields with commas, and give each party its own --party", text)
	}
	var displayName string
	isSet := map[string]bool{}
	for _, field := range fields {
		key, value, err := ParseKeyValue(field)
		if err != nil {
			return party, err
		}
		if isSet[key] {
			return party, fmt.Errorf("key %q is repeated; each party needs its own --party", key)
		}
		isSet[key] = true
		switch key {
		case "id":
			party.ID = value
		case "name":
			party.Name = inputfield.NormalizeName(value)
		case "email":
			displayName, party.Email, err = inputfield.ParseAddress(value)
		case "role":
			party.Role, err = inputfield.ParseRole(value)
		case "order":
			party.Order, err = inputfield.ParseOrder(value)
		default:
			err = fmt.Errorf("key %q is not id, name, email, role or order", key)
		}
		if err != nil {
			return party, err
		}
	}
	if party.Email == "" {
		return party, fmt.Errorf("party %q has no email", text)
	}
	if party.Name = cmp.Or(party.Name, displayName); displayName != "" && displayName != party.Name {
		return party, fmt.Errorf("name is %q, but email has the name %q", party.Name, displayName)
	}
	return party, nil
}
