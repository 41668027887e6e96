# A `memif` of its own
