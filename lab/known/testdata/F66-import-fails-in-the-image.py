"""Runs `tutti import` as the image of deploy/Dockerfile would: in a root with only the program, and the directories and variables of its last stage.
CONTROL=1 adds /tmp."""
from lib_jobs import *


def main() -> tuple[int, str]:
    c = Cluster("abc", 8, ["--peers", 3])
    root = tmp + "/root"
    stage = open(os.environ["TUTTI_SRC"] + "/deploy/Dockerfile").read().split("\nFROM ")[-1]
    if not stage.startswith("scratch"):
        return 0, "the image has a base"
    for path in re.findall(r"^COPY .* (/\S+)$", stage, re.M) + ["/tmp"] * env("CONTROL", 0):
        if path != "/tutti":
            os.makedirs(root + path, exist_ok=True)
    shutil.copy(TUTTI, root + "/tutti")
    for library in re.findall(r"/\S+", subprocess.run(["ldd", TUTTI], capture_output=True, text=True).stdout):
        os.makedirs(root + os.path.dirname(library), exist_ok=True)
        shutil.copy(library, root + library)
    variables = dict(v.split("=", 1) for line in re.findall(r"^ENV (.*)", stage, re.M) for v in line.split())
    p = subprocess.run(
        [shutil.which("chroot") or "chroot", root, "/tutti", "import", "-", "--addr", c.addr],
        input="key,value\ngig:1,sold\ngig:2,sold\n",
        env=variables,
        capture_output=True,
        text=True,
    )
    return int(p.returncode != 0), (p.stdout + p.stderr).strip()


finish(main)
