# The README, the tutorial and the Debian package, tried as a new user

**The demo, the tutorial and the deploy guide worked as written. The test command was too slow, and two of its tests failed by chance.** Those three faults are fixed.

The tester wrote none of the product. Each clone was fresh and had no sample captures beside it, the default Java was 17, and Maven's repository was already filled.
Everything ran once, on two cores of a 32-core AMD EPYC VM whose other cores were busy.

## The test command

It should pass within 10 minutes.

| command | commit | load | result |
| --- | --- | --- | --- |
| `mvn verify` | `b3b961e4` | 4 to 190 | passed in 11 min 49 s |
| `mvn verify -Dquick` | just before `9b8d6ec7` | 207 | **failed:** `PipedExportsTest` hung |
| the same | `9b8d6ec7` | 111 to 153 | passed in 9 min 20 s |
| the same, with a shorter first tier | just before `1f8691a5` | 51 | **failed** in `StreamsTest` |
| the same | `1f8691a5`, before a rebase | 45 to 60 | passed in 6 min 38 s: 2,321 tests, of which 9 were skipped |
| `mvn verify -Dmaven.compiler.failOnWarning=false` | `60bb4fd1` | 35 to 68 | passed in 9 min 52 s, with one warning that has been fixed since |

The load fell meanwhile, so not all of the gain is due to [the changes](test-changes-first-tier.md).
Plain `mvn verify` differs only by the formatter, Error Prone and NullAway, which tell a new user nothing, so the README now gives `-Dquick`. CI still runs them.
Of the tests, `FailoverIT` took the longest, at 118 s, and nothing runs beside it. Its short form takes 50 s.

## The demo and the tutorial

At `c4961eb7`, the demo's first answers came 91 s after the command, with 29 s of building. It found the flood and the scan in their first epoch, and stopped on SIGINT.
Every step of the tutorial then did what it says, in the same clone. `lab up` took 51 s, where the tutorial said half a minute. The tutorial's `pgrep` pattern found the right process, which was then killed by its id.

## The package

At `03e23ebb`, `deploy/debian/build` made a package of 126 MB in 114 s. It was installed with `apt-get` in a Debian chroot with no other Java, in a network namespace of its own.
We followed the guide's rehearsal on one machine, with three coordinators, and three switches that captured from a virtual card. The first answer came about 90 s after the installation began, with all three switches.
The commands that we tried from the guides to tokens, alerts, incidents, lists, renewals and backups worked too.

**systemd was not running in the chroot.** The processes were started from a shell, as the user `highwater`, and the units were only checked with `systemd-analyze verify`, so their sandboxing is untried here.

- Just after the switches' start, `highwater devices` showed none as connected. The guide now says to allow for that.
- `fleet apply` rightly refused a file that would have retired every router. The guide did not mention `--retire-most`, and now does.
- An earlier build of the package failed on a compiler warning that had been fixed minutes before.

## Files as people save them

The guides' two CSV files were saved again in other ways: with other separators, line ends, titles, spellings and mistakes.

| command | files | the same result | refused, with the cause | another result |
| --- | ---: | ---: | ---: | ---: |
| `lists import` | 51 | 33 | 16 | 2 |
| `fleet apply` | 65 | 29 | 31 | 5 |

None crashed. The other results followed from the change: a column was emptied, removed or moved, or a full-width digit was passed on as typed. A collector that is spelled in two ways, as in another letter case, becomes two collectors.
`fleet apply` refuses whole numbers that a spreadsheet has written as `7.0`, `1E+00` or `4,096`, and names the line and the value.
