# Bulk send from CSV

## Problem

The input is whatever a spreadsheet saved, and the output is up to 100,000 legal records that ask people to sign. A wrong guess
cannot be recalled, so a refusal with a fix is better than a plausible reading. An interrupted run must be resumable without
sending anything twice.

## Resuming

| Option | Same command again | Again after an edit of one row | Cost |
| --- | --- | --- | --- |
| Random key in a state file | Resumes, on the same machine | Refused by the store | A lost file sends everything again |
| Key from the whole request | Resumes | **Sends every row again** | |
| One create per row, each with its own key | Resumes | Sends only the edited row | 100,000 requests, no bulk send id, no priority for signers |
| Key from the title and the documents | Resumes | Refused by the store | A second list for the same document needs `--idempotency-key` |

Only the last was built; the others were rejected by reasoning. The second was the first plan, until the likeliest sequence was
written down: interrupt the run because of a typo, fix the typo, run again.

A run of 100,000 rows was interrupted with SIGINT after 12,673, 25,985 and 35,329 confirmed rows and repeated at the other site.
A list by external id had exactly 100,000 envelopes each time. Killing the first site during a run of 20,000 rows gave no
duplicate either, in four runs at a 30 ms round trip.

A repeat at the other site within one round trip did race the rows still in flight: 199 of 200 rows got two envelopes, in three
of four runs at 30 ms. Now the site that created row 0 orders all rows while it is reachable, and four runs gave no duplicate.
Finishing 50,000 rows from the other site took 2.9 to 3.0 s before and 2.9 to 3.2 s after. A fixed wait before the repeat was
rejected by reasoning, because an overloaded site outlasts any wait.

The remaining limit is the API's own. With the link cut, 10 rows sent at each site in turn made 20 envelopes. The command cannot detect that
without state, so `--site` restricts a run to one site instead of only preferring it.

A receipt does not say whether it is a repeat, so sending last year's policy to the same list would look like a success. The
summary therefore reads one record and prints when the bulk send was first sent.

## Reading the file

- **Encoding.** One call to `golang.org/x/text`: a byte order mark decides, otherwise `--encoding`. There is no fallback to
  Windows-1252, which decodes any bytes and would put a wrong name into a sealed record without an error.
- **Separator and header** are chosen together, as the pair with the most known columns. Counting separators fails on title rows.
  Taking the first row with an email column fails on the title "Recipients' email". Taking the last fails on the data row
  "Bob,no email". The search ends at the first address, so a header that was sorted into the data cannot hide the rows above it.
- **Quotes** are strict. `LazyQuotes` accepts `Robert "Bob" Smith`, but after an unclosed quote it merges the following rows into one cell.
- **`Manager Email`** has the same shape as `recipient_1_email`. Beside another email column it is refused until a flag says whether it
  is a party. Only a colon or a number makes a prefix explicit.

## Variants

Two samples were rewritten in 69 and 53 ways: separators, line ends, title rows, letter case, accents, number formats and so on.
On the first run 46 and 36 gave the same envelopes, and none crashed. Most of the rest were invalid on purpose and were refused
with a row and a column. Encodings were not among those variants; the unit tests cover them.

| Finding | Change |
| --- | --- |
| An extra column "remarks" silently became metadata of the record | Every run names the metadata columns. Refusing unknown columns would refuse most vendors' files. |
| Reversed columns reversed the parties, and with `--sequential` the signing order | Numbered parties are sorted by number. Named ones still follow the columns, which is their only order. |
| Full-width letters and digits in a role or an order were refused | They are normalized (NFKC). |
| An order of `2E+00` was refused | None. Accepting general numbers would also accept `1.000`, which is 1 or 1,000. |

The second run gave 48 and 36, and 37 of 47 for a third sample with numbered parties. Fuzzing the parser for 40 s (109,000 inputs)
found no crash, and no accepted row that the server's validation refuses.

## Cost

On a 32-core machine overloaded by other builds (load average 50 to 180), parsing 100,000 rows of three columns took 0.48 to 0.53 s and
allocated 160 MB. The whole send took 4.7 to 8.3 s, so the parser was left as it is. All rows are held in memory, because none may be
sent before the last is validated, and a retry sends the request again.

## Dates

`Expires At` took only RFC 3339, which a spreadsheet does not write, and a past expiry was sent without a message.

| Question | Choice | Rejected |
| --- | --- | --- |
| Zone of a cell without an offset | `--time-zone` is required. | The machine's zone: a resumption elsewhere would have another fingerprint. |
| Field order | Each cell excludes the orders in which it is invalid. A flag is needed only if the remaining orders disagree. | A guess per cell, as general date parsers make: it reads `1/2/2030` and `31/1/2030` in different orders. |
| Date without a time | 23:59:59 | Midnight, which would expire the envelope before the named day. |
| Past expiry | The command refuses it; `--allow-past-expiry` permits a late resumption. | A check in the server, where a repeat must succeed at any time. |

## Accepted and refused forms in release 0.3

### Headers

Letter case, spaces and punctuation make no difference. Joined words, as in `Signer2Email` or `DoorPIN`, are told apart by a capital,
a digit, or a party's word such as `signer` or `employee`. Party ids and metadata keys keep them joined.

| Header | Meaning |
| --- | --- |
| `Email`, `Email Address`, or their plurals | Required. An address, or `Name <address>`. Its letter case is kept. |
| `Name`, `Full Name`, or `First Name` and `Last Name` | The party's name |
| `Role` | `signer` (default), `approver` or `cc` |
| `Order`, `Routing Order`, `Signing Order` | An integer from 1. Only the HTTP API also takes 0. |
| `Tenant::Email`, `Recipient_1:Email`, `recipient_1_email` | The same fields for one of several parties, whose id is then `tenant` or `recipient_1`. Without `::`, the word must name a party, as `recipient`, `signer`, `witness` and `party` do. The word `CC`, `BCC` or `Approver` in it sets the default role. After `Non`, `Not` or `No`, the party needs a `Role` column. |
| `External ID`, `Expires At` | Override `--external-id` and `--expires-at` |
| `metadata:KEY` | Metadata with exactly this key |
| Any other | Metadata: `Cost Center` has the key `cost_center`. The value is kept as text and **becomes part of the record**. |

| Flag | Effect |
| --- | --- |
| `--column Courriel=email` | Reads a column, given by header or letter, as if it had another header. |
| `--ignore-column Salary` | Skips a column. |
| `--signer`, `--approver`, `--cc`, `--party` | Adds a party to every row, after those of the file. |
| `--sequential` | Parties act from left to right, or by number if they are `recipient_1`, `recipient_2` and so on. |
| `--optional-party witness` | Omits that party from rows in which its name and address are empty. |
| `--allow-duplicates` | Accepts rows with the same addresses, external id and metadata. |

### Dates

`Expires At` takes forms such as `2030-01-31`, `1/31/2030 17:00`, `31.01.2030`, `1/31/30 5:00 PM`, `31-Jan-30` and RFC 3339.
A date without a time means 23:59:59 of that day. `--dry-run` shows the result.

| Flag | Needed if |
| --- | --- |
| `--time-zone America/New_York` | A cell has no UTC offset. A time that a clock change skips or repeats needs its offset in the cell. |
| `--date-order mdy`, `dmy` or `ymd` | A cell such as `01/02/2030` has several readings, and no other row decides between them. |

Serial numbers such as `47514`, zone abbreviations other than UTC and GMT, a possible range such as `09:00-11:00`, and rows in conflicting orders are refused.

### File forms

| Read without a flag | Refused, with the fix in the message |
| --- | --- |
| UTF-8, and UTF-16 with a byte order mark | Other encodings (`--encoding windows-1252`), and workbooks |
| Comma, semicolon, tab or `\|`, and a `sep=` line | A header that two separators both fit (`--separator`) |
| Title rows above the header, empty rows and columns | An address above the header, a total row, a value without a header, an unclosed quote, quotes that enclose other rows |
| Any line ends, outer spaces, decomposed accents | Control characters, formula errors such as `#N/A`, rounded ids such as `1.23457E+11` |
| `Work Email` as the only email column | `Manager Email`, `Manager: Email` or `Contact 1 Email` beside another one, because it may not be a party. An address in an unknown column, if its header names a party or an email, or if the email column has a prefix that may be a third person's |
| `Company Name`, `Job Role` or `Purchase Order` as metadata | A name, role or order whose party is unclear, such as `Recipient Role` beside `Email`, `Order 1`, `Order #` or `Role (optional)`; a field with a remark, such as `Expires At (UTC)` |
| `Name` beside `First Name` and `Last Name`, if it contains both | A name that lacks a word of the first name, the last name or the name in the address |
| An `Auth_Type` of `NONE` | A PIN, password or access code, because the store does not authenticate signers |

### Resuming

Repeat the command, from any machine. It creates the missing envelopes and prints the earlier ones for the other rows. There is
no state file, because the idempotency key is derived from the title and the documents' content.

| Second run | Result |
| --- | --- |
| Same rows and options, in any of the forms above | Resumes, at any later time. The summary shows when the bulk send was first sent, and says so if nothing new was sent, or if an outage hides that and may have caused duplicates. |
| Same title and documents, but other rows or options, another order of the documents or another Unicode form of the title | Refused, and nothing is sent. |
| Another title, document or `--idempotency-key` | A new bulk send, with an envelope for every row |

So a send that recurs, such as a yearly one, needs a new `--idempotency-key`. Another order or form is recognized only while the site
lists an envelope of the first run. The command says so if its lists are incomplete.

A site that has lost the other refuses the missing rows of a bulk send that began there, until the handoff. A row gets a
[second envelope](../docs/api.md#repeating-a-create-at-the-other-site) only if a site accepted it while cut off, and a run without its receipt sends it to the other site.
To rule that out, pass the same `--site` to every run.
