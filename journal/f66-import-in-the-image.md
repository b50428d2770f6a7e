# F66: `tutti import` failed in the shipped image

**Who found it.** An independent test.

**How it showed.** In a root with only the image's files, an import failed for want of `/tmp`, and `TZ=America/New_York` was taken for UTC.

**Cause.** The image is built from nothing, and the pods' root is read-only.

**Fix.** The image has a `/tmp`, the nodes' pods mount a volume there, and the program has the time zones built in.

**Test.** `lint.TestTheImageHasWhatImportAndExportNeed` reads the three files. The import was run again under `chroot`, but neither under Docker nor under a kubelet.

**Cost.** The program grows by about 450 kB, by the documentation of `time/tzdata`.
