package server

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	tokenFile = "token"
	// sharedMemory is where the token goes if the runtime directory is on a disk.
	sharedMemory = "/dev/shm"
	// tokenFormat must change with the layout of mappedToken.
	tokenFormat = 1
)

// mappedToken is the contents of the token's file, which is mapped into the process so that a
// commit updates it without a system call.
type mappedToken struct {
	// origin is a hash of the format, the kernel's boot id and the file's inode. It differs in a
	// file that has been copied, or has somehow outlived a reboot; such a token may be an old one.
	origin [sha256.Size]byte
	core.Token
}

// openToken returns the token of a runtime directory that this process has locked, or nil if the
// machine has no place for one. The token stays mapped until the process ends.
//
// A token on a disk could be rolled back together with the data, and would then vouch for it. So
// if the directory is not in memory, it holds only a link to a token that is.
func openToken(dir string, owner quorum.NodeID, log *slog.Logger) (*core.Token, error) {
	path := filepath.Join(dir, tokenFile)
	if in, err := inMemory(dir); err != nil {
		return nil, err
	} else if in {
		return mapToken(path)
	}
	if in, err := inMemory(sharedMemory); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	} else if !in {
		log.Warn("ignoring --runtime-dir, which is not in memory: give a directory on a tmpfs, such as /run/tutti", "dir", dir)
		return nil, nil
	}
	absolute, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	// The directory's lock does not cover this file, and nodes in different containers can have the same path.
	name := sha256.Sum256(fmt.Append(nil, owner, " ", absolute))
	target := filepath.Join(sharedMemory, fmt.Sprintf("tutti-token-%x", name[:12]))
	log.Warn("--runtime-dir is not in memory, so the token is kept elsewhere", "dir", dir, "token", target)
	token, err := mapToken(target)
	if err != nil {
		return nil, err
	}
	linked, _ := os.Readlink(path)
	if linked == target {
		return token, nil
	}
	// Emptying the directory discards the token, as it would in memory.
	token.Forget()
	return token, errors.Join(os.RemoveAll(path), os.Symlink(target, path))
}

func inMemory(dir string) (bool, error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return false, fmt.Errorf("%w of %s: %w", errUnknownFilesystem, dir, err)
	}
	kind := uint32(fs.Type)
	return kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC, nil
}

// openOwn opens or makes a file in a directory that other users may share.
func openOwn(path string) (_ *os.File, inode uint64, _ error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, 0, err
	}
	var stat unix.Stat_t
	if err = unix.Fstat(int(f.Fd()), &stat); err == nil && (int(stat.Uid) != os.Geteuid() || stat.Mode&0o022 != 0) {
		err = fmt.Errorf("another user can write to %s: remove it", path)
	}
	if err != nil {
		return nil, 0, errors.Join(err, f.Close())
	}
	return f, stat.Ino, nil
}

func mapToken(path string) (*core.Token, error) {
	f, inode, err := openOwn(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	// Writing the whole file claims its memory, so that a full tmpfs is an error here and not a fault later.
	contents := make([]byte, unsafe.Sizeof(mappedToken{}))
	if _, err := f.ReadAt(contents, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if _, err := f.WriteAt(contents, 0); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(f.Fd()), 0, len(contents), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	mapped := (*mappedToken)(unsafe.Pointer(&memory[0]))
	// A sandbox may hide the boot id. A tmpfs does not outlive a reboot in any case.
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	origin := sha256.Sum256(fmt.Append(nil, tokenFormat, bootID, inode))
	if mapped.origin != origin {
		mapped.Forget()
		mapped.origin = origin
	}
	return &mapped.Token, nil
}
