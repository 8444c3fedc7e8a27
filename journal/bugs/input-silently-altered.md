# K21: input was silently altered

**Found by** an earlier tester, a model. The fixes were already in `423ab7f`; this entry records their check.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `curl -F` stored the form's framing | The content type was ignored | 400 | `TestInputIsStoredAsGivenOrRefused/Form` |
| Names lost a quote or U+3000 | Quotes were trimmed, and all spaces collapsed | Only an enclosing pair of quotes, and only ASCII spaces | `.../Name` |
| `CC::Email` made a signer | The header did not set the role | It does | `.../CSV` |
| `reassign` erased a name | An absent name was stored as empty | The name is kept | `.../Reassign` |
| A second `--data-dir` won | The flag library's default | An error | `.../RepeatedFlag` |
| `bulk-send` sent a past expiry | No check | An error without `--allow-past-expiry` | `TestCommands/BulkDates` |

Each test fails on `05315de` and passes now. **Rerun.** `multipart-dialects.py` and `real-names-and-addresses.py` pass. **Cost.** The changelog lists the input that is now refused.
