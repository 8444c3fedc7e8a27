# X4, X7, X8 and X9: the docs contradicted each other

**Found by** a reviewer of the promises, a model. In each case one page left out an exception that another stated. Only the docs changed.

| Id | The exception that is now on both pages |
| --- | --- |
| X4 | `single_site` steps are lost with a destroyed site, so records can go back and versions can repeat. |
| X7 | Only a `sent` envelope expires. One that is `awaiting_seal` takes later actions. |
| X8 | A repeated purge gets 204. Repeats of the create and of actions get 410. |
| X9 | A long poll is silent for its `wait_seconds`. |
