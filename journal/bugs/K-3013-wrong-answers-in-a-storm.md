# K-3013. A storm with two coordinators killed reported 186 wrong answers

**Not reproduced.** A lead, from a model that read the project's record and had not written the code. [Those answers were not kept](../storms-and-failures.md#two-runs-reported-wrong-answers), and the checker then flagged right extensions.

[Twelve such storms](../runs/twelve-storms-with-two-killed.md) had no wrong answer. One of them also counted 356 answers exactly. They had another seed and one site, where the first had three. So the checker's fault remains the likely cause, and is not proven to be it.
