# CI in ten minutes

`.ci/run` took 27 minutes on 32 cores, because each step waited for the last (an earlier measurement). It now runs [lanes](../docs/testing.md#the-gate) side by side.
