# K-3026: An endless body after a 401 (not reproduced)

**Found by** a model that read the record: after a 401, a pipelined request's body was once read and thrown away without a limit.

**Tried** on a real coordinator. A request with a wrong token sent a body without end, by `Content-Length` and in chunks. It came alone, behind another 401, and behind a good request. All six connections were reset after 5.0 s, having taken 22 to 27 MB. A model that tested the guards had seen the same in six tries.

**Why not.** `Exchange.reply` skips only a body of under 10 kB. For any other it stops parsing, and closes the connection after 5 s, so that the client can read the reply. Nothing was changed.
