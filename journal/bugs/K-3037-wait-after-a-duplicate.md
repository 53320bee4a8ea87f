# K-3037. After a second process under its id ends, a switch's reports wait 30 s

**Open.** Found by a model that read the project's record and had not written it.

A rival that falls silent may only be paused, so `Incarnations` takes it for dead after the 30 s in which its report could still come. Until then the switch is in no answer, and afterwards its epochs are revised.

No fix was tried. A closed connection does not show a death, since a cut closes it too, and an answer that counted one of two running processes could be wrong. A process that says goodbye as it stops would end the wait in the usual case.

`OutagesTest.aSwitchIsInFirstAnswersAgainSoonAfterASecondProcessHasEnded` is marked.
