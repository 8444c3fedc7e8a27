# N37: a closed log ends every node that logs

**Found by** an independent tester of the environment, a model. The silent end on SIGHUP is a part of K32.

**How it showed.** After the readers of all logs had closed, the stop of one node ended the other five with SIGPIPE: each logged the loss of another.

**Cause.** Go ends a process on EPIPE at descriptor 1 or 2 unless the program handles SIGPIPE. SIGHUP had its default effect too, and systemd restarts after neither.

**Fix.** `serafin node` and `serafin witness` ignore both signals.

**Tests.** `TestNodeSurvivesClosedLog` and `TestNodeSurvivesHangupSignal` fail on 6375e6b, and passed ten times each with the fix. The tester's script passes.

**Cost.** Lines that are written to a closed pipe are lost. A node that was started by hand outlives its terminal.

**Rejected.** A graceful stop on SIGHUP: log rotation scripts send it to every node at the same hour.
