# erasure-2: A host's directory counted as an empty list of erasures

See [erasure-1](erasure-1.md).
