// Faults for the programs of a test cluster's node, whose folder is $HOME. A file there switches each on.
//
//   hung        No sync of PostgreSQL's returns.
//   stall       pg_rewind and pg_basebackup wait after writing 10 MB, and create `stalled`.
//   stall-move  So does the guard, once it has moved the first part of a whole copy into place.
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

static void stall_while(const char *name) {
    while (open_in_home(name, O_RDONLY)) {
        open_in_home("stalled", O_CREAT | O_WRONLY);
        usleep(50000);
    }
}

static void before_write(size_t bytes) {
    static size_t written;
    const char *name = program_invocation_short_name;
    if (strcmp(name, "pg_rewind") && strcmp(name, "pg_basebackup")) return;
    if ((written += bytes) > 10 << 20) stall_while("stall");
}

int fsync(int file) { before_sync(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { before_sync(); return syscall(SYS_fdatasync, file); }
ssize_t write(int file, const void *data, size_t bytes) { before_write(bytes); return syscall(SYS_write, file, data, bytes); }

int rename(const char *from, const char *to) {
    int result = renameat(AT_FDCWD, from, AT_FDCWD, to);
    if (strstr(from, "/.larkwire-") && !strstr(to, "/.larkwire-")) stall_while("stall-move");
    return result;
}

size_t fwrite(const void *data, size_t size, size_t count, FILE *file) {
    before_write(size * count);
    return ((size_t (*)(const void *, size_t, size_t, FILE *))dlsym(RTLD_NEXT, "fwrite"))(data, size, count, file);
}
