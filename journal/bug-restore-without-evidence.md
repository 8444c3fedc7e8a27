# U3: restores that leave no evidence, and copies that an operator gives up (open)

**Found by** models that tested and reviewed recovery. Each case has a test in `test/recovery/known_limits_test.go` that is expected to fail.

## A lone site is restored with its anchor files

Site a holds a grant, is cut from the witness, is copied, seals envelopes, and is restored whole. It seals them again: `TestLoneSiteRestoredWithoutAnchorsSealsNothingTwice`.

After a power loss at the moment of the copy, every disk and every observer would hold the same bytes. So any rule answers both cases alike.

**Attempt.** Without the exemption for a grant in `mayHaveUnobservedSteps`, that test passes. But a lone site then answers 503 for all old envelopes after every power loss,
and `TestLoneSiteResumesAfterASilentStop` fails. The operator's only way on is `site recover`, which serves a restored copy too. The attempt was not kept.

## An isolated site is replaced

Site a creates an envelope while cut from both others, and its machines are replaced. A repeat makes a second envelope: `TestIsolatedSiteReplacedWithoutAnchorsMakesNoSecondEnvelope`.

Nothing that runs has seen the first one, so no rule can return it. The state equals that of an idle site that was destroyed. Refusing would
make every rebuild after an unobserved stop wait for `site recover`, after which the repeat makes the second envelope all the same.

## An operator gives up a newer copy

`site recover` runs while the newest disks are unmounted, and envelopes are sealed twice: `TestRecoveryWithoutUnmountedDisksSealsNothingTwice`.

An unmounted disk and a destroyed one look the same, and nothing that remains tells which envelopes went on. The only right answer is 503 for every open envelope, for ever if the disks are destroyed.
That is what the store does until the command runs, and the command exists to end it. It reports possible loss, and a returning copy is merged or forks.
