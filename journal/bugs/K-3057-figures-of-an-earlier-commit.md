# K-3057. The README's figures for a site's loss were of a faster commit

**Fixed,** with [K-3055](K-3055-the-readme-hid-open-bugs.md). The README now says so, and gives the release's own waits.
