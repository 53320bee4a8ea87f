# U-3009: `cert rotate` left the stolen key in the folder that gets deployed

**Found by** a model that followed the runbook as an operator, and had not written it.

**Cause.** `setup` and `fleet` copy keys into a folder for each machine, and `cert rotate` replaced only the file that it was given.

**Fix.** It also replaces each copy under the authority's directory, and names it. A copy is known by the `.old` file of its serial number, and not by being equal to the certificate of a moment ago. So a second run mends one that was killed, and a copy that an earlier release left. A certificate that was issued apart under the same name stays.

**Test.** `SetupTest.aRotatedKeyReachesTheFolderThatGetsDeployed` fails without it.

**Cost.** One walk of the directory for each run.
