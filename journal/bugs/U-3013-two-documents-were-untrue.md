# U-3013: Two documents were untrue

**Found by** a model that followed the guides as a new operator, and had not written them.

**How it showed.** A destination with `basic_user` and no `basic_password` was refused, though "a secret that you leave out is kept". A list of customers that was imported after `overview on` got no panel.

**Cause.** The user and the password are one saved secret. The overview's queries are submitted only when it is turned on.

**Fix.** command-line.md says to leave out both. console.md says to choose a later list on its panel.

**Test.** None, since only words changed. They were checked by reading `Manifest.destination` and the overview's page.

**Cost.** None.
