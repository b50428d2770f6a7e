# L87: the unit, the image and the manifests had never run

**The problem.** We shipped three ways to deploy, and had checked only their syntax, and an imitation of Kubernetes that we had written ourselves. We had assumed that the real programs needed machines that we lacked.
They need only namespaces. [docs/testing.md](../docs/testing.md#what-we-ship) says what now runs.

| Option | |
|---|---|
| Emulated machines, with real kernels and kubelets | Not built. Six of them without hardware support would be too slow for leases of 350 ms. |
| A kubelet on the test machine | Not built. It sets the kernel's parameters, and takes over the control groups of CPU and memory, which a test must not do to its host. |
| **systemd-nspawn on the machine's own `/usr`; Podman; Kubernetes without its kubelet** | Chosen. They download nothing. The first takes about 25 s, the second 2 minutes, which is mostly the build, and the third 15 s. |

**What they found.** Less than we had feared, and nothing in the server.

- The unit's notes never said to make its user.
- `sidecar.yaml` was refused under the *restricted* standard of pod security. It had no seccomp profile, and its application kept its capabilities.
- The manual said that the cluster must copy a machine's zone to its pods, but not how. Kubernetes 1.34 has a feature gate for that.

**No `Type=notify`.** A node is ready only once the others are up, so after a power cut, or before `init`, `systemctl start` would hang. `tutti ok-to-stop` is the check between two restarts, and the unit now says so.

**No further hardening.** `systemd-analyze security` rates the unit at 5.0, mostly since it filters no system calls. A node has no capabilities and cannot gain any, and a filter that is wrong on another kernel would stop every node at once.

**What the machine refused.** Buildah's usual isolation raises the limit on locked memory, which was not permitted there. So the script builds with `--isolation chroot`, which needs no such right. The limit on open files was 20,000, so the unit's 65,536 was not reached.
