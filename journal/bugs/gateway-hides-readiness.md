# CC3: `feed --follow` never failed behind a gateway that publishes only `/v1/`

- **Id:** CC3. Found by an independent tester of the clients and the monitoring, a model.
- **Symptom:** nginx answered 504 for a dead node, and the command still ran after 95 s.
- **Cause:** The gateway's own 404 for the probe of `/readyz` counted as proof of a healthy long poll.
- **Fix:** Only a 2xx counts. That alone would end an idle feed behind such a gateway if it cuts long polls, so `FollowEvents` makes one attempt without a wait before it gives up.
- **Tests** (failed without the fix, pass with it): `TestGatewayRefusalOfProbeDoesNotRestartTheRetryTimeout`, `TestFollowContinuesIfGatewayTimesOutOnlyLongPolls`.
- **Rerun:** The tester's script gives exit status 1 after 36 to 40 s.
- **Cost:** The error comes one attempt later. Behind such a gateway, a direct `ReadEvents` needs a `Wait` below the gateway's timeout.
