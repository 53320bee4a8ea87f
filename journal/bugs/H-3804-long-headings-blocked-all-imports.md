# H-3804: A file of 2 MB blocked everybody's imports

**Found by** a model that tested the API's guards and limits, and had not written them.

**How it showed.** 254 headings with 8,000 spaces in each held the one parsing thread for about 150 s.

**Cause.** A pattern for a heading's brackets took quadratic time. By reading, so did the pattern for mistyped addresses and the normalization of combining marks.

**Fix.** No name, heading or number has over 128 bytes, so a cell of over 256 characters is not normalized, and is cut before any pattern sees it. That bounds every pattern at once, where mending each would have left the next one.

**Test.** `HostileSheetsTest`, as in [H-3801](H-3801-one-csv-file-ended-a-coordinator.md): such a file takes 0.3 s.

**Cost.** A label that is padded to over 256 characters with unseen ones is refused.

**On real processes,** with four cores of a busy machine (a load of 55 to 100 on 32). The file gets a 400, and another owner's imports took 0.2 to 0.3 s. An earlier run had one core for the whole lab, beside a build. There one of three imports still got no reply in 15 s, which was not traced further.
