operator-26 has the same cause as [operator-29](operator-29.md), and is described there.
