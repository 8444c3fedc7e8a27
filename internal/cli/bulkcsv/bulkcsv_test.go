package bulkcsv

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/unicode/norm"

	"serafin.example/store/client"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

func parseRows(t *testing.T, text string, options Options) (rows []client.BulkRow) {
	t.Helper()
	table, err := Parse(strings.NewReader(text), options)
	require.NoError(t, err)
	for _, row := range table.Rows {
		rows = append(rows, row.BulkRow)
	}
	return rows
}

func readSample(t testing.TB, name string) string {
	content, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return string(content)
}

func encodeText(t *testing.T, textEncoding encoding.Encoding, text string) string {
	encoded, err := textEncoding.NewEncoder().String(text)
	require.NoError(t, err)
	return encoded
}

func newParty(id, name, email string, role client.Role, order int) client.Party {
	return client.Party{ID: id, Name: name, Email: email, Role: role, Order: order}
}

func TestSample(t *testing.T) {
	require.Equal(t, client.BulkRow{
		Parties:  []client.Party{newParty("p1", "Zoë O'Neill", "zoe@example.org", client.RoleSigner, 2)},
		Metadata: map[string]string{"department": `Sales; "North"`}, ExternalID: "E-0019", ExpiresAt: time.Date(2030, 3, 4, 12, 0, 0, 0, time.UTC),
	}, parseRows(t, readSample(t, "staff.csv"), Options{})[2])
}

func TestSpreadsheetFormsGiveEqualRows(t *testing.T) {
	const header, body = "Name,Email,Role,Order,Coût\n", "José Núñez,jose@example.com,signer,2,Légal\nAda,ada@example.com,,,\n"
	const text = header + body
	expected := []client.BulkRow{
		{Parties: []client.Party{newParty("p1", "José Núñez", "jose@example.com", client.RoleSigner, 2)}, Metadata: map[string]string{"coût": "Légal"}},
		{Parties: []client.Party{newParty("p1", "Ada", "ada@example.com", client.RoleSigner, 1)}},
	}
	replace := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(text) }
	for name, variant := range map[string]string{
		"plain":                text,
		"semicolons":           replace(",", ";"),
		"pipes":                replace(",", "|"),
		"separator line":       "sep=;\r\n" + replace(",", ";"),
		"byte order mark":      "\ufeff" + replace("Name", `"Name"`),
		"UTF-16LE with tabs":   encodeText(t, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), replace(",", "\t", "\n", "\r\n")),
		"UTF-16BE":             encodeText(t, unicode.UTF16(unicode.BigEndian, unicode.UseBOM), text),
		"CR line ends":         replace("\n", "\r"),
		"no final line end":    strings.TrimSpace(text),
		"letter case":          strings.ToUpper(header) + strings.ReplaceAll(body, "signer", "Signer"),
		"empty rows":           "\n,,,,\n" + replace("\n", "\n\n , ,\n"),
		"title rows":           "Staff \"2030\"; all, by email,,,,\nRecipients' email\nExported by hr@example.com\n\n" + text,
		"decomposed accents":   norm.NFD.String(text),
		"spaces":               replace(",", "\u00a0 , ", "José ", "José  "),
		"quoted after a space": replace(",Légal", `, "Légal"`),
		"empty columns":        "," + replace("\n", ",,\n,"),
		"short rows":           replace(",,,", ""),
		"header synonyms":      "Full Name,E-mail Address,Role,Signing Order,Coût\n" + body,
		"only email prefixed":  replace("Email", "Work Email"),
		"decimal order":        replace(",2,", ",2.0,"),
		"pasted addresses":     replace("jose@example.com", "mailto:jose@example.com\u200b", "Ada,ada@example.com", ",Ada <ada@example.com>"),
		"split name":           "First Name,Last Name,Email,Role,Order,Coût\nJosé,Núñez,jose@example.com,signer,2,Légal\nAda,,ada@example.com\n",
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, expected, parseRows(t, variant, Options{})) })
	}
	require.Equal(t, expected, parseRows(t, encodeText(t, charmap.Windows1252, text), Options{Encoding: "windows-1252"}))
	require.Equal(t, expected, parseRows(t, "\ufeff"+text, Options{Encoding: "windows-1252"}))
	require.Equal(t, expected, parseRows(t, replace("Name,Email", "Nom,Courriel"), Options{RenamedColumns: map[string]string{"A": "name", "courriel": "email"}}))
}

func TestVendorHeaders(t *testing.T) {
	for text, expectedIDs := range map[string][2]string{
		"Tenant::Name,Tenant::Email,Land Lord::Name,Land Lord::Email\nA,a@example.com,B,b@example.com":                                               {"tenant", "land_lord"},
		"Recipient_1:Email,Recipient_1:Role,Recipient_1:Auth_Type,Recipient_1:Name,Recipient_2:Email\na@example.com,SIGNER,NONE,A,B <b@example.com>": {"recipient_1", "recipient_2"},
		"recipient_10_email,recipient_10_name,recipient_9_email,recipient_9_name\nb@example.com,B,a@example.com,A":                                   {"recipient_9", "recipient_10"},
	} {
		require.Equal(t, []client.BulkRow{{Parties: []client.Party{
			newParty(expectedIDs[0], "A", "a@example.com", client.RoleSigner, 1), newParty(expectedIDs[1], "B", "b@example.com", client.RoleSigner, 2),
		}}}, parseRows(t, text, Options{IsSequential: true}))
	}
	require.Equal(t, []client.BulkRow{{
		Parties:  []client.Party{newParty("p1", "A", "a@example.com", client.RoleSigner, 1)},
		Metadata: map[string]string{"company_field": "007", "company_name": "Acme", "Cost Center": "5"},
	}}, parseRows(t, "name, email_address, pin, company_field, Company Name, metadata:Cost Center\nA, a@example.com, 1234, 007, Acme, 5", Options{IgnoredColumns: []string{"PIN"}}))
}

func TestOptionalAndFixedParties(t *testing.T) {
	rows := parseRows(t, "Email,Witness::Email\na@example.com,w@example.com\nb@example.com,\n",
		Options{OptionalParties: []string{"Witness"}, FixedParties: []client.Party{{Email: "hr@example.com", Role: client.RoleCC}}})
	require.Len(t, rows[0].Parties, 3)
	require.Equal(t, []client.Party{newParty("p1", "", "b@example.com", client.RoleSigner, 1), newParty("p3", "", "hr@example.com", client.RoleCC, 1)}, rows[1].Parties)
}

func TestErrorsNameTheCause(t *testing.T) {
	const valid = "Name,Email\nA,a@example.com\n"
	for _, test := range []struct {
		text, expected string
		options        Options
	}{
		{text: "", expected: "is empty"},
		{text: "Name,Email\n\n", expected: "no rows below the header"},
		{text: "PK\x03\x04\x00", expected: "workbook"},
		{text: "Name,Email\nJos\xe9,j@example.com", expected: "line 2 (\"Jos\ufffd,j@example.com\") has a damaged character, or is not in the encoding utf-8"},
		{text: "\ufeffName,Email\nJos\xe9,j@example.com", expected: "line 2"},
		{text: "E\x00m\x00", expected: "--encoding utf-16le"},
		{text: "A,a@example.com\n", expected: "no header row"},
		{text: "B,b@example.com\n" + valid, expected: "no header row"},
		{text: "Nom;Courriel\nA;a@example.com", expected: "--column HEADER=email"},
		{text: "Email,x;Email\n", expected: "separator is ambiguous"},
		{text: valid + "B,no email\n", expected: `row 3, column B ("Email"): "no email" is not one email address`},
		{text: valid + "B,b@example.com; c@example.com\n", expected: "not one email address"},
		{text: valid + "B,b@example\n", expected: "not one email address"},
		{text: valid + "B,b\u200b@example.com\n", expected: "not one email address"},
		{text: valid + "Name,Email\n", expected: "row 3, column B"},
		{text: valid + "Total\n", expected: "row 3, column B (\"Email\"): the email address is empty"},
		{text: "Email,Name\na@example.com,Lovelace, Ada", expected: `row 2, column C: "Ada" is beyond the last header`},
		{text: valid + "\"B,b@example.com\nC,c@example.com\n", expected: `row 3: extraneous or missing "`},
		{text: "Name,Email\n\"A\nB\",a@example.com\n\nC,c\n", expected: "row 4, column B"},
		{text: valid + "#N/A,b@example.com\n", expected: "formula error"},
		{text: valid + "\x1b[2J,b@example.com\n", expected: `"\x1b[2J" has a control character`},
		{text: valid + "Other,A@example.com\n", expected: "row 3: the row has the same addresses, external id and metadata as row 2"},
		{text: ",Email\n0,a@example.com", expected: "--ignore-column A"},
		{text: "Email,E-Mail\n", expected: "column A has the same meaning"},
		{text: "Name,Email,Manager Email\n", expected: "--column C=manager::email"},
		{text: "Name,A::Email,B::Email\n", expected: "the header names none"},
		{text: "A::Email,B::Name\n", expected: `party "b" has no email column`},
		{text: "A::Email,B::Email\na@example.com,", expected: "--optional-party b"},
		{text: "Email,PIN\na@example.com,1234", expected: "does not authenticate"},
		{text: "Email,Role\na@example.com,Engineer", expected: "--column B=metadata:role"},
		{text: "Email,Role\na@example.com,cc", expected: "is a signer"},
		{text: "Email;Order\na@example.com;1.000", expected: "not an integer"},
		{text: "Email,Expires At\na@example.com,01/02/2030", expected: "pass --date-order"},
		{text: "Email,External ID\na@example.com,1.23457E+11", expected: "digits the spreadsheet has dropped"},
		{text: "Email,Note\na@example.com," + strings.Repeat("x", 1025), expected: "1025 bytes"},
		{text: valid, options: Options{IgnoredColumns: []string{"Salary"}}, expected: `"Salary" in --column or --ignore-column`},
		{text: valid, options: Options{OptionalParties: []string{"x"}}, expected: "--optional-party"},
		{text: valid, options: Options{Encoding: "ebcdic"}, expected: "--encoding"},
		{text: valid, options: Options{Separator: '"'}, expected: "separator"},
		{text: valid, options: Options{FixedParties: []client.Party{{ID: "p1"}}}, expected: "two parties"},
	} {
		_, err := Parse(strings.NewReader(test.text), test.options)
		require.ErrorContains(t, err, test.expected, "%q", test.text)
	}
}

func TestMisreadableFilesAreRefused(t *testing.T) {
	cases := map[string]string{
		"Name,Surname,Email\nAda,Lovelace,a@example.com":                  `column A ("Name"): the name "Ada" lacks "Lovelace"`,
		"Name;First Name;Email\nJohnson;John;a@example.com":               `lacks "John"`,
		"First Name,Email\nAda,Ada Lovelace <a@example.com>":              `lacks "Ada Lovelace"`,
		"Email,Emergency Contact 1 Email\n":                               "--column B=emergency_contact_1::email",
		"Parent 1 Email,Parent 2 Email\n":                                 "ambiguous",
		"Email,Manager: Email\n":                                          "ambiguous",
		"Name,Email\n\"A,a@example.com\nB\",b@example.com":                "stray quotes",
		"Email,Note\na@example.com,\"x\nb@example.com,5\"\nc@example.com": "stray quotes",
		"Email\n'a@example.com'":                                          "not one email address",
		"Email\n'a@example.com":                                           "not one email address",
	}
	for _, id := range []string{"1E+11", "1.23457e+11", "1,23457E+011", "1.23E+08", "1.23457E11"} {
		cases["Email;External ID\na@example.com;"+id] = "digits the spreadsheet has dropped"
	}
	for _, name := range []string{"#CALC!", "#NV", "#BEZUG!", "Err:502", "#¿NOMBRE?", "#ЗНАЧ!", "#N/D", "#Error", "########"} {
		cases["Email;Name\na@example.com;"+name] = "formula error"
	}
	for _, header := range []string{"PIN Code", "PIN Number", "Passcode", "Password (temporary)", "TempPassword", "Signer::Access Code", "OTP"} {
		cases["Email,"+header+"\na@example.com,4711"] = "does not authenticate"
	}
	for text, expected := range cases {
		_, err := Parse(strings.NewReader(text), Options{})
		require.ErrorContains(t, err, expected, "%q", text)
	}
}

func TestUnambiguousFilesAreRead(t *testing.T) {
	for text, expectedName := range map[string]string{
		"Full Name;First Name;Last Name;Email\nLOVELACE, Ada A.;Ada;Lovelace;Ada <a@example.com>":     "LOVELACE, Ada A.",
		"Name,First Name,Last Name,Email\n山田太郎,太郎,山田,a@example.com":                                   "山田太郎",
		"Recipients by email\nEmail\nAda <a@example.com>":                                             "Ada",
		"Name,Email,Shipping Code,Tag,Color,Count,External ID\nA,a@example.com,1,#NYC,#FFF,1E+06,1e5": "A",
		"Name,Email,Address\nA,a@example.com,\"1 Main St, Leeds\nhome@example.com\"":                  "A",
	} {
		require.Equal(t, expectedName, parseRows(t, text, Options{})[0].Parties[0].Name)
	}
}

func TestSequentialOrder(t *testing.T) {
	rows := parseRows(t, "recipient_2_email,recipient_1_email,witness::email,witness::order\nb@example.com,a@example.com,c@example.com,10",
		Options{IsSequential: true, FixedParties: []client.Party{{Email: "d@example.com"}}})
	require.Equal(t, []client.Party{
		newParty("recipient_1", "", "a@example.com", client.RoleSigner, 1), newParty("recipient_2", "", "b@example.com", client.RoleSigner, 2),
		newParty("witness", "", "c@example.com", client.RoleSigner, 10), newParty("p4", "", "d@example.com", client.RoleSigner, 11),
	}, rows[0].Parties)
}

func generateRows(rowCount int, emailFormat string) string {
	var text strings.Builder
	text.WriteString("Name,Email,Department\n")
	for index := range rowCount {
		fmt.Fprintf(&text, "Zoë %d,"+emailFormat+",Sales\n", index, index)
	}
	return text.String()
}

func TestRowAndErrorLimits(t *testing.T) {
	_, err := Parse(strings.NewReader(generateRows(storeapi.MaxBulkRowCount+1, "%d@example.com")), Options{})
	require.ErrorContains(t, err, "row 100002 exceeds the limit")
	_, err = Parse(strings.NewReader(generateRows(2*maxErrorCount, "%d")), Options{})
	cellErrors, _ := errors.AsType[CellErrors](err)
	require.Len(t, cellErrors, maxErrorCount)
	require.ErrorContains(t, err, "at least 1000 errors")
}

func TestColumnLetters(t *testing.T) {
	for index, expected := range map[int]string{0: "A", 25: "Z", 26: "AA", 701: "ZZ", maxColumnCount - 1: "XFD"} {
		require.Equal(t, expected, formatColumnLetter(index))
	}
}

// FuzzParse checks that every accepted row passes the server's validation.
func FuzzParse(f *testing.F) {
	for _, text := range []string{readSample(f, "staff.csv"), readSample(f, "docusign.csv"), "sep=;\nTitle\n\nrecipient_2_email;recipient_1_email\na@b.c;d@e.f"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		table, err := Parse(strings.NewReader(text), Options{})
		if err != nil {
			return
		}
		previousNumber := table.HeaderRow
		for _, row := range table.Rows {
			require.Greater(t, row.Number, previousNumber)
			previousNumber = row.Number
			var parties []*envelope.Party
			for _, party := range row.Parties {
				role, isKnown := envelope.ParseRole(string(party.Role))
				require.True(t, isKnown && party.Order > 0 && strings.Contains(party.Email, "@") && utf8.ValidString(party.ID+party.Name+party.Email))
				parties = append(parties, &envelope.Party{Id: party.ID, Role: role})
			}
			require.Nil(t, envelope.ValidateParties(parties))
			var metadata []*envelope.MetadataEntry
			for key, value := range row.Metadata {
				require.True(t, key != "" && utf8.ValidString(key+value))
				metadata = append(metadata, &envelope.MetadataEntry{Key: key, Value: value})
			}
			require.Nil(t, envelope.ValidateMetadata(metadata))
		}
	})
}

func BenchmarkParse(b *testing.B) {
	text := generateRows(storeapi.MaxBulkRowCount, "%d@example.com")
	b.ReportAllocs()
	for b.Loop() {
		_, err := Parse(strings.NewReader(text), Options{})
		require.NoError(b, err)
	}
}

func TestDittoMarksThatEncloseARowAreRefused(t *testing.T) {
	for _, text := range []string{
		"Name,Email,Team\nBob,bob@example.com,\"\nCy,cy@example.com,\"\n",
		"Name,Email,Team\nBob,bob@example.com,\"\nCy,cy@example,\"\n",
		"Email,Team\nbob@example.com,\"\ncy@example.com,\"\n",
		"Name,Email,\"Team\nBob,bob@example.com,\"\nCy,cy@example.com,Legal\n",
	} {
		for _, separator := range supportedSeparators {
			_, err := Parse(strings.NewReader(strings.ReplaceAll(text, ",", string(separator))), Options{})
			require.ErrorContains(t, err, "stray quotes", "%q with %q", text, separator)
		}
	}
}

func TestPluralAndJoinedHeadersKeepTheirMeaning(t *testing.T) {
	for prefix, expected := range map[string]client.Role{"CCs": client.RoleCC, "Carbon Copies": client.RoleCC, "Approvers": client.RoleApprover} {
		rows := parseRows(t, "Signer::Email,"+prefix+"::Email\na@example.com,b@example.com", Options{})
		require.Equal(t, expected, rows[0].Parties[1].Role, prefix)
	}
	for _, header := range []string{"SignerPIN", "Recipient1AccessCode"} {
		require.Equal(t, fieldAuthentication, newColumn(0, header, Options{}).Field, header)
	}
}

func TestJoinedWordsSetTheRoleAndKeepThePartyID(t *testing.T) {
	for expected, prefixes := range map[client.Role][]string{
		client.RoleCC:       {"CCRecipient", "ccrecipient", "C.C.", "B.C.C. 2", "LegalCC", "LegalCCs", "HRCarbonCopy"},
		client.RoleApprover: {"FinalApprover", "FINALAPPROVER", "Level2Approvers"},
		client.RoleSigner:   {"CCO", "C.C.O.", "Accountant", "McCarthy", "Occupant"},
	} {
		for _, prefix := range prefixes {
			rows := parseRows(t, "Email,"+prefix+"::Email\na@example.com,b@example.com", Options{})
			require.Equal(t, newParty(formatKey(prefix), "", "b@example.com", expected, 1), rows[0].Parties[1], prefix)
		}
	}
}

func TestJoinedEmailHeaderIsNeverMetadata(t *testing.T) {
	for _, header := range []string{"Signer2Email", "signer2email", "SIGNER2EMAILADDRESS", "Approvers::Emails"} {
		require.Len(t, parseRows(t, "Email,"+header+"\na@example.com,b@example.com", Options{})[0].Parties, 2, header)
	}
	for _, header := range []string{"ManagerEmail", "CCEmail", "ccemail", "Email2"} {
		_, err := Parse(strings.NewReader("Email,"+header+"\na@example.com,b@example.com"), Options{})
		require.ErrorContains(t, err, "ambiguous", header)
	}
	const body = "\nAda,a@example.com"
	require.Equal(t, parseRows(t, "Signer1 Name,Signer1 Email"+body, Options{}), parseRows(t, "Signer1Name,Signer1Email"+body, Options{}))
}

func TestJoinedSecretHeaderIsRefused(t *testing.T) {
	for _, header := range []string{"EmployeePIN", "EMPLOYEEPIN", "TenantPIN", "SignersPIN", "RecipientAuthValue", "DoorPINs", "guestAccessCode", "PINForGuest"} {
		_, err := Parse(strings.NewReader("Email,"+header+"\na@example.com,4711"), Options{})
		require.ErrorContains(t, err, "does not authenticate", header)
	}
}

func TestJoinedMetadataHeaderKeepsItsKey(t *testing.T) {
	for _, header := range []string{"CostCenter", "CompanyName", "PurchaseOrder", "EmployeeID", "Voicemail", "Shipping", "Spin", "CompanySecretary"} {
		rows := parseRows(t, "Email,"+header+"\na@example.com,x", Options{})
		require.Equal(t, map[string]string{strings.ToLower(header): "x"}, rows[0].Metadata)
	}
}

func TestNegatedRoleWordNeedsAnExplicitRole(t *testing.T) {
	for _, prefix := range []string{"NonApprover", "Non-Approver", "nonapprover", "Not CC", "NoCarbonCopy"} {
		header := "Email," + prefix + "::Email," + prefix + "::Role\n"
		_, err := Parse(strings.NewReader(header+"a@example.com,b@example.com,"), Options{})
		require.ErrorContains(t, err, "is ambiguous, because its header negates a role", prefix)
		rows := parseRows(t, header+"a@example.com,b@example.com,signer", Options{})
		require.Equal(t, client.RoleSigner, rows[0].Parties[1].Role, prefix)
	}
	rows := parseRows(t, "Email,Non-EU Approver::Email\na@example.com,b@example.com", Options{})
	require.Equal(t, client.RoleApprover, rows[0].Parties[1].Role)
}

func TestAddressThatMayBeAPartysIsNotSilentlyMetadata(t *testing.T) {
	const row = "\nada@example.com,other@example.com"
	for _, header := range []string{
		"Email ID,Manager Email", "Mail,ManagerEmail", "Email (Work),Emergency Contact Email", "Courriel,Contact 1 Email",
		"Landlord::Courriel,Tenant::Email", "Signer 2 Email (optional),Signer 1 Email", "CC Mail,Email",
		"Email ID,Witness Email", "Email (Work),Manager::Email", "Co-Signer Email (optional),Email", "Email (Signer 2),Email", "Final Approver,Email", "Approvers,Email",
		"Contact,Witness Email", "Contact,Signer 2 Email", "Contact,Manager::Email",
	} {
		_, err := Parse(strings.NewReader(header+row), Options{})
		require.ErrorContains(t, err, "may be the address of a party", header)
		rows := parseRows(t, header+row, Options{RenamedColumns: map[string]string{"A": "metadata:address"}})
		require.Equal(t, map[string]string{"address": "ada@example.com"}, rows[0].Metadata, header)
	}
	for _, text := range []string{"Courriel,Witness Email,Name" + row + ",Ada", "Courriel,Manager Email\nada@example.com; ada@home.example,other@example.com"} {
		_, err := Parse(strings.NewReader(text), Options{})
		require.ErrorContains(t, err, "may be the address of a party", text)
	}
	for _, text := range []string{"Manager,Email" + row, "Manager,Recipient Email" + row, "Manager,Tenant::Email,Landlord::Email" + row + ",third@example.com", "Login,Work Email\nAda@example.com,ada@example.com"} {
		require.Len(t, parseRows(t, text, Options{})[0].Metadata, 1, text)
	}
}

func TestColumnThatMayBeAPartysFieldIsNotSilentlyMetadata(t *testing.T) {
	for _, header := range []string{"Recipient Role", "Recipient Name", "SignerOrder", "Role (optional)", "Name [required]*", "Order #"} {
		text := "Email," + header + "\nada@example.com,1"
		_, err := Parse(strings.NewReader(text), Options{})
		require.ErrorContains(t, err, "or plain data", header)
		require.Equal(t, map[string]string{"key": "1"}, parseRows(t, text, Options{RenamedColumns: map[string]string{"B": "metadata:key"}})[0].Metadata, header)
	}
	for _, header := range []string{"Signer 2 Role (optional)", "Order 1"} {
		_, err := Parse(strings.NewReader("Signer 1 Email,Signer 2 Email,"+header+"\n"), Options{})
		require.ErrorContains(t, err, "or plain data", header)
	}
	for _, header := range []string{"Company Name", "Job Role", "Purchase Order", "Purchase Order #", "Order Total (USD)", "Company Name (legal)", "Signer Company Name"} {
		require.Len(t, parseRows(t, "Email,"+header+"\nada@example.com,1", Options{})[0].Metadata, 1, header)
	}
}

func TestRemarkHidesNoFieldOfANamedPartyOrTheEnvelope(t *testing.T) {
	for header, field := range map[string]string{
		"Agent Role (optional)": "role", "Agent Order (1-2)": "order", "Expires At (UTC)": "expires_at", "External ID (optional)": "external_id",
	} {
		text := "Tenant::Email,Agent::Email," + header + "\nada@example.com,bo@example.com,1"
		_, err := Parse(strings.NewReader(text), Options{})
		require.ErrorContains(t, err, field+" or plain data", header)
		require.Equal(t, map[string]string{"key": "1"}, parseRows(t, text, Options{RenamedColumns: map[string]string{"C": "metadata:key"}})[0].Metadata, header)
	}
	options := Options{RenamedColumns: map[string]string{"B": "external_id"}}
	require.Equal(t, "7", parseRows(t, "Email,External ID (optional)\nada@example.com,7", options)[0].ExternalID)
}
