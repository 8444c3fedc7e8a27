# GP4: The status page keeps an old error, and overflows at 320 px

**Found by** a review of the status page, by a model.

**Symptom.** "The token was refused" stayed while a new sign-in waited for a paused node. The row of a degraded node was wider than its section.

**Cause.** Only a response cleared the error, and table cells could not break a word.

**Fix.** A sign-in clears the error. On narrow screens cells break anywhere, and have less padding. Breaking only the note was not enough.

**Tests.** `TestNewSignInClearsTheRefusalOfAToken`, `TestRowOfADegradedNodeFitsANarrowScreen`. There is no script.

**Cost.** None.
