# N55: with the first name server down, no connection opens

**Found by** an independent tester of the environment, a model.

**How it showed.** A restarted node never rejoined, although the second name server worked.

**Cause.** The lookup shared the dial's 2 s and was canceled with it. The resolver tries its second server after 5 s.

**Fix.** Lookups run in the background without that limit, and a dial uses the last addresses.

**Test.** `TestSlowLookupServesLaterDials` covers the new cache, and so was not run without it. The tester's script with `--event=restart` fails on 6375e6b and passes with the fix.
Its events `pause` and `link` had passed already.

**Cost.** The first dial after a host's address has changed goes to the old one.
