// Preloaded into a node, to keep what a power cut would leave of the folder SV_DISK. disk.rs then does the cut.
// The folder SV_SYNCED has these files, each named by an inode's number:
//
//   N.file     a link to a file, which keeps its contents after it has been removed, and its number from being reused
//   N.undo     for each write since the file was synced: its size before, an offset, a count, and the bytes lost there
//   N.entries  a folder as it was last synced, with a line for each entry: `d` or `f`, its inode, and its name

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) \
    static __typeof__(name) *real; \
    if (!real) real = dlsym(RTLD_NEXT, #name)
#define NAME(name, inode, ending) \
    char name[PATH_MAX]; \
    snprintf(name, sizeof name, "%s/%lu.%s", synced, (unsigned long)(inode), ending)
#define LINK(name, file) \
    char name[32]; \
    snprintf(name, sizeof name, "/proc/self/fd/%d", file)

static const char *disk, *synced;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

// A record with a hole would make the cut wrong.
static long check(long outcome) {
    if (outcome < 0) perror("disk.c"), abort();
    return outcome;
}

static int open_at(int folder, const char *path, int flags) {
    return syscall(SYS_openat, folder, path, flags | O_CLOEXEC, 0644);
}

static int is_on_disk(int file, struct stat *status) {
    if (!disk || fstat(file, status) || !(S_ISREG(status->st_mode) || S_ISDIR(status->st_mode))) return 0;
    LINK(link, file);
    char path[PATH_MAX] = "";
    return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, disk, strlen(disk));
}

// Fails if the file has no name left.
static int keep(int file, ino_t inode) {
    LINK(link, file);
    NAME(kept, inode, "file");
    return !access(kept, F_OK) || !linkat(AT_FDCWD, link, AT_FDCWD, kept, AT_SYMLINK_FOLLOW) || errno == EEXIST;
}

// A folder cannot be linked, so it is held open for good.
static void keep_folder(int folder, ino_t inode) {
    NAME(entries, inode, "entries");
    int made = open_at(AT_FDCWD, entries, O_WRONLY | O_CREAT | O_EXCL);
    if (made >= 0) close(made), open_at(folder, ".", O_RDONLY);
}

static void note_entries(int folder, ino_t inode, int is_recursive) {
    NAME(draft, inode, "draft");
    NAME(entries, inode, "entries");
    keep_folder(folder, inode);
    for (int has_changed = 1; has_changed;) {
        FILE *list = fdopen(check(open_at(AT_FDCWD, draft, O_WRONLY | O_CREAT | O_TRUNC)), "w");
        DIR *listing = fdopendir(open_at(folder, ".", O_RDONLY));
        has_changed = 0;
        for (struct dirent *entry; listing && (entry = readdir(listing));) {
            if (!strcmp(entry->d_name, ".") || !strcmp(entry->d_name, "..")) continue;
            struct stat status;
            int child = open_at(folder, entry->d_name, O_PATH);
            if (child < 0 || fstat(child, &status)) has_changed = 1;
            else if (!S_ISDIR(status.st_mode)) has_changed |= !keep(child, status.st_ino);
            else if (is_recursive) note_entries(child, status.st_ino, 1);
            else keep_folder(child, status.st_ino);
            if (child >= 0) close(child);
            if (has_changed) break;
            fprintf(list, "%c %lu %s\n", S_ISDIR(status.st_mode) ? 'd' : 'f', (unsigned long)status.st_ino, entry->d_name);
        }
        if (listing) closedir(listing);
        check(fclose(list));
    }
    check(rename(draft, entries));
}

// What is on the disk when the machine starts is safe.
__attribute__((constructor)) static void attach(void) {
    disk = getenv("SV_DISK"), synced = getenv("SV_SYNCED");
    struct stat status;
    if (!disk || stat(disk, &status)) return;
    NAME(entries, status.st_ino, "entries");
    if (access(entries, F_OK)) note_entries(check(open_at(AT_FDCWD, disk, O_RDONLY)), status.st_ino, 1);
}

// Notes how to undo a change of `count` bytes at `offset`, or at the file's own offset if that is negative.
// If it returns true, the caller must unlock after the change.
static int begin_change(int file, int64_t offset, int64_t count) {
    struct stat status;
    if (!is_on_disk(file, &status) || S_ISDIR(status.st_mode)) return 0;
    pthread_mutex_lock(&lock);
    if (!keep(file, status.st_ino)) return 1;
    check(fstat(file, &status));
    if (offset < 0) offset = fcntl(file, F_GETFL) & O_APPEND ? status.st_size : lseek(file, 0, SEEK_CUR);
    int64_t rest = offset < status.st_size ? status.st_size - offset : 0;
    int64_t header[3] = {status.st_size, offset, count < rest ? count : rest};
    char *lost = malloc(header[2] + 1);
    if (header[2]) {
        LINK(link, file);
        int reader = check(open_at(AT_FDCWD, link, O_RDONLY));
        check(pread(reader, lost, header[2], offset));
        close(reader);
    }
    NAME(name, status.st_ino, "undo");
    int undo = check(open_at(AT_FDCWD, name, O_WRONLY | O_CREAT | O_APPEND));
    check(syscall(SYS_writev, undo, (struct iovec[]){{header, sizeof header}, {lost, header[2]}}, 2));
    close(undo), free(lost);
    return 1;
}

#define CHANGE(offset, count, call) \
    int is_locked = begin_change(file, offset, count); \
    ssize_t outcome = call; \
    if (is_locked) pthread_mutex_unlock(&lock); \
    return outcome

ssize_t write(int file, const void *bytes, size_t count) {
    REAL(write);
    CHANGE(-1, count, real(file, bytes, count));
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    REAL(writev);
    int64_t bytes = 0;
    for (int part = 0; part < count; part++) bytes += parts[part].iov_len;
    CHANGE(-1, bytes, real(file, parts, count));
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    REAL(pwrite64);
    CHANGE(offset, count, real(file, bytes, count, offset));
}

int ftruncate64(int file, off64_t size) {
    REAL(ftruncate64);
    CHANGE(size, INT64_MAX, real(file, size));
}

int open64(const char *path, int flags, ...) {
    REAL(open64);
    va_list rest;
    va_start(rest, flags);
    int file = real(path, flags & ~O_TRUNC, va_arg(rest, mode_t));
    va_end(rest);
    if (file >= 0 && flags & O_TRUNC && ftruncate64(file, 0) && errno != EINVAL) return close(file), -1;
    return file;
}

// Syncing a file does not sync its entry in its folder, nor the other way round.
static int note_sync(int file, int outcome) {
    struct stat status;
    if (outcome || !is_on_disk(file, &status)) return outcome;
    NAME(undo, status.st_ino, "undo");
    pthread_mutex_lock(&lock);
    if (S_ISDIR(status.st_mode)) note_entries(file, status.st_ino, 0);
    else unlink(undo);
    pthread_mutex_unlock(&lock);
    return 0;
}

int fsync(int file) {
    REAL(fsync);
    return note_sync(file, real(file));
}

int fdatasync(int file) {
    REAL(fdatasync);
    return note_sync(file, real(file));
}
