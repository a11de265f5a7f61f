// Preloaded into a node, to give it a wall clock and a disk of its own without needing root.
// The file named by SV_MACHINE holds two numbers: seconds to add to the clock, and whether the disk is full.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

static volatile struct { int64_t clock_offset, disk_full; } *machine;

__attribute__((constructor)) static void attach(void) {
    machine = mmap(NULL, sizeof *machine, PROT_READ, MAP_SHARED, open(getenv("SV_MACHINE"), O_RDONLY), 0);
}

#define REAL(name) \
    static __typeof__(name) *real; \
    if (!real) real = dlsym(RTLD_NEXT, #name)

int clock_gettime(clockid_t clock, struct timespec *time) {
    REAL(clock_gettime);
    int outcome = real(clock, time);
    if (machine && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec += machine->clock_offset;
    return outcome;
}

// The node's log, on standard error, is on another disk.
static int is_full(int file) {
    struct stat status;
    if (!machine || !machine->disk_full || file <= 2 || fstat(file, &status) || !S_ISREG(status.st_mode)) return 0;
    errno = ENOSPC;
    return 1;
}

ssize_t write(int file, const void *bytes, size_t count) {
    REAL(write);
    return is_full(file) ? -1 : real(file, bytes, count);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    REAL(writev);
    return is_full(file) ? -1 : real(file, parts, count);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    REAL(pwrite64);
    return is_full(file) ? -1 : real(file, bytes, count, offset);
}
