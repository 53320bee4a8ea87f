# H-5702. Through a symbolic link, `cert rotate` left the old key in the deployed folder

Found by a model that tested [the fix of U-3009](U-3009-rotation-left-the-stolen-key.md) and had not written it. With `--dir` a link, the command said nothing and replaced no copy.

Its walk of the directory did not follow a link at its start. It now walks the real path, and so does `cert renew`, which had the same mistake and no test of it. `SetupTest.aRotatedKeyReachesTheFolderThatGetsDeployed` has both cases.
