// Faults for the programs of a test cluster's node, whose folder is $HOME. A file there switches each on.
//
//   hung     No sync of PostgreSQL's returns.
//   stall    pg_rewind and pg_basebackup stop for good after writing 10 MB, and create `stalled`.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int open_in_home(const char *name, int flags) {
    char path[4096];
    int saved = errno;
    snprintf(path, sizeof path, "%s/%s", getenv("HOME") ? getenv("HOME") : "", name);
    int file = open(path, flags, 0644);
    if (file >= 0) close(file);
    errno = saved;
    return file >= 0;
}

static void before_sync(void) {
    while (strstr(program_invocation_name, "postgres") && open_in_home("hung", O_RDONLY)) usleep(50000);
}

static void before_write(size_t bytes) {
    static size_t written;
    const char *name = program_invocation_short_name;
    if (strcmp(name, "pg_rewind") && strcmp(name, "pg_basebackup")) return;
    if ((written += bytes) > 10 << 20 && open_in_home("stall", O_RDONLY)) {
        open_in_home("stalled", O_CREAT | O_WRONLY);
        for (;;) pause();
    }
}

int fsync(int file) { before_sync(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { before_sync(); return syscall(SYS_fdatasync, file); }
ssize_t write(int file, const void *data, size_t bytes) { before_write(bytes); return syscall(SYS_write, file, data, bytes); }

size_t fwrite(const void *data, size_t size, size_t count, FILE *file) {
    before_write(size * count);
    return ((size_t (*)(const void *, size_t, size_t, FILE *))dlsym(RTLD_NEXT, "fwrite"))(data, size, count, file);
}
