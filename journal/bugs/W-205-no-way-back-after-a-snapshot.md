# W-205. A coordinator could not go back to `0f1b7579` once it had taken a snapshot

**Fixed.** The upgrade from `0f1b7579` is a full stop, and the way back is a copy of the data directories.

## How it showed

Found by a model that tested upgrades and had not written them. The old build looped on "Column families not opened: PANES", in two runs of two, though the changelog said that any node could go back.

## Cause

Every snapshot now has a table for windows, which `0f1b7579` does not know.

## Fix, test and cost

That upgrade is no longer offered as a rolling one: see [W-201](W-201-old-switch-ignores-new-filters.md). The files now name format 4, which the old build refuses in plain words (`LogDiskTest.aLogOfFormat3IsRenumbered…`). Going back loses what was saved since the copy. `EarlierReleasesIT` opens the data directories and a backup of `0f1b7579`.
