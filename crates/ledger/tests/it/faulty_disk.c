// Preloaded into a process, this keeps a copy of what a power cut would leave of each file named ledger.db*.
//
// Writes reach NAME.disk only when the file is synced. If NAME.fail exists, the next sync fails as on Linux: the
// pages that it should have written stay readable, count as clean, and never reach the disk.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 1 << 16 };
static char dirty[2][PAGES];

// Returns the file's dirty pages, or NULL if it is not the ledger's.
static char *pages_of(int fd, char *path) {
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, PATH_MAX - 16);
    path[length < 0 ? 0 : length] = 0;
    const char *name = strrchr(path, '/');
    if (name && !strcmp(name, "/ledger.db")) return dirty[0];
    if (name && !strcmp(name, "/ledger.db-wal")) return dirty[1];
    return NULL;
}

ssize_t pwrite64(int fd, const void *data, size_t size, off64_t at) {
    char path[PATH_MAX], *pages = pages_of(fd, path);
    for (off64_t page = at / PAGE; pages && page * PAGE < at + (off64_t)size; page++) pages[page] = 1;
    return syscall(SYS_pwrite64, fd, data, size, at);
}

ssize_t pwrite(int fd, const void *data, size_t size, off_t at) { return pwrite64(fd, data, size, at); }

int fsync(int fd) {
    char path[PATH_MAX], buffer[PAGE], *pages = pages_of(fd, path), *end = strchr(path, 0);
    if (!pages) return 0;
    strcpy(end, ".fail");
    if (unlink(path) == 0) {
        memset(pages, 0, PAGES);
        errno = EIO;
        return -1;
    }
    strcpy(end, ".disk");
    int disk = open(path, O_WRONLY | O_CREAT, 0600);
    for (off64_t page = 0; page < PAGES; page++) {
        ssize_t size = pages[page] ? pread(fd, buffer, PAGE, page * PAGE) : 0;
        if (size > 0) syscall(SYS_pwrite64, disk, buffer, size, page * PAGE);
    }
    memset(pages, 0, PAGES);
    struct stat file;
    return fstat(fd, &file) | ftruncate(disk, file.st_size) | close(disk);
}

int fdatasync(int fd) { return fsync(fd); }
