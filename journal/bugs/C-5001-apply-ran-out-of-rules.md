# C-5001: An `apply` that fits the quota of rules was refused halfway

**Fixed.**

**Found by** a model that tested the fixes and had not written them, on real processes.

**How it showed.** An owner had 88 of 100 rules, and new files changed the keys of five queries with four rules each. `apply` replaced three, refused two and exited with 3.

**Cause.** A fix of [Y-5](Y-5-a-refused-apply-changed-the-rest.md), `f7bb8fb61`, kept every old query and its rules to the end. At the refusal it cancelled them and asked again at once, but a cancelled query's rules count until they have read its last answer.

**Fix.** That commit is reverted. Each old query goes before the next replacement begins, and that one's handover gives its rules time to end.

**Test.** `RefusedChangesTest.aReplacedQueryGoesBeforeTheNextReplacementNeedsRoomForItsRules`.

**Cost.** A refusal again leaves earlier replacements in force (Y-5).
