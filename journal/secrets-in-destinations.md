# Secrets in alert destinations

A chat or paging service's URL is a credential. It was shown to administrators, and stood in the clear in backups. No log line or audit entry had it. A webhook's bearer token could also be sent over `http://` to another machine.

| question | choice | what lost |
| --- | --- | --- |
| What is a secret? | A run of 16 characters or more with a digit or a capital, or the value of a parameter such as `token`. A short secret in a path is missed. | The whole path. Every backup with a webhook would then need unlocking, and no plain `http://host/hook` could be set. |
| A client sends the masked URL back? | It keeps the saved one. With any other change it is a 400. | Saving it, which would silently break alerts for scripts and the console that read and then write. |
| A secret over plain HTTP? | A 400 beyond loopback, unless `allow_plain_http` says that a mesh or tunnel encrypts it. | |
| Destinations that were saved so? | They go on working, and are listed with `secret_in_the_clear`. | Stopping them. An upgrade would silence a pager, to guard a secret that has already crossed the network. |

`DestinationSecretsTest` and `AdministrationTest` cover these.

## The whole path after all

The first row was the wrong choice. The pattern missed 40 of 40 hexadecimal secrets and was widened, then took `/Team1Alerts` for a secret, and still showed `/hook/swordfish` ([K-52](bugs/K-52-short-secret-is-shown.md)). A flag to mark a URL as secret helped only those who knew of it.

Everything after the host is now secret, and the pattern and the flag are gone. Both objections were answered more cheaply: a restore decrypts the backup itself when it is given the authority's folder, and loopback needs no flag, since nothing crosses a network.

A password for Basic authentication is saved in the same field as a bearer token, beside a user's name. So hiding it, encrypting it and keeping it from another server needed no new code.
