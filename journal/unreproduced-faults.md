# Faults that the record admits, and nobody has reproduced

A model that had not written the code read the docs and journal of `43ab4b1a`, and listed these. Each is a lead, with no test. Those that have been looked into are in [bugs/](bugs/README.md).

| id | class | what happens | source |
| --- | --- | --- | --- |
| K-208 | time | A recorded kestrel storm with two killed collapsed: 29% ok, no switches, 3,852 answers not come. No logs; cause guessed | journal/runs/toward-the-targets.md |
| K-209 | time | The soak failed: an answer waited 13.2 s, 136 were no_data, a coordinator took 440 s to catch up (put down to R-10) | journal/runs/soak.md |
| K-210 | time | lab/overload passes in no run, "a regression is not ruled out"; narrow-links 3.5 5 is late with no fault (beside K-44, K-3) | journal/runs/fault-tests-of-the-report-path.md |
| K-212 | time | With a 4 MB socket buffer, the new listener loses more datagrams than the old. Cause unknown | journal/many-routers.md |
| K-213 | time | At full size six first answers had no switch, and one took 4.2 s (likely R-10) | journal/switch-process.md |
| K-220 | other | A full link sends 278 to 410 kB where 190 are reserved, and one epoch in six needs 4,000 more counters. Both untraced | journal/the-mix-on-full-links.md |
| K-221 | other | With 20,000 switches, answers are degraded because local thresholds dropped too much. Untraced | journal/twenty-thousand-switches.md |
| K-223 | test | `send-buffer` fails its own premise, so P42 is untested; 15 kinds of run, among them `mitigation` and all with five coordinators, gave no verdict on the new code | journal/runs/promises-on-the-new-paths.md |
| K-224 | test | The systemd units, with the renewal timer and its write to /etc/highwater, were never run | journal/rolling-changes.md |
