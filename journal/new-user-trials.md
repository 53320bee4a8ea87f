# Trying it as a new user

Someone who wrote none of it follows the README and the tutorial word for word. Two earlier readings are recorded only by their mends, `2d71291` and `bc66cd6`.

**At 9ec5d9c,** from a fresh clone and an empty Maven repository, on two cores (`taskset -c 30,31`) of a busy 32-core AMD EPYC VM: the demo's first answer came
53 s after the command, build included, and every step of the tutorial worked. `mvn verify` passed at the first try in 24 minutes: 592 tests, and 11 skipped for want of captures.
The tutorial left three things unexplained, mended in `5c28433`: the envelope, an offer given as a fraction, and `watch` repeating the newest answer.
