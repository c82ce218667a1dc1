// An LD_PRELOAD library that makes the file operations below chosen directories fail, block or
// sleep. disk_faults.py builds it and writes the table of faults, which all processes map.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

// These match disk_faults.py.
enum Mode {
  kNone,
  kEio,
  kUnwritable,
  kBlocked,
  kSlow,
  kBlockedReads,
  kBlockedSyncs,
  kUnreadable,
  kSlowSyncs,
  kUnlistable,
  kBadSectors
};
enum { kFaultCount = 16, kPathBytes = 1008, kSectorBytes = 4096 };

struct Fault {
  atomic_int mode;
  atomic_int delay_milliseconds;
  atomic_int writeback_error_count;
  atomic_int blocked_call_count;
  atomic_int first_bad_sector;
  char directory[kPathBytes];
};

enum Operation { kLookup, kList, kRead, kCachedRead, kWrite, kSync };
enum { kMaxDescriptorCount = 65536 };

static struct Fault* faults;
// As in Linux, a sync reports a writeback error once to each descriptor that was open at its time.
static atomic_int seen_error_counts[kMaxDescriptorCount];

__attribute__((constructor)) static void map_faults(void) {
  const char* path = getenv("NEARCUT_DISK_FAULT_TABLE");
  const int descriptor = path == NULL ? -1 : open(path, O_RDWR);
  if (descriptor >= 0) {
    faults = mmap(NULL, kFaultCount * sizeof(struct Fault), PROT_READ | PROT_WRITE, MAP_SHARED,
                  descriptor, 0);
    close(descriptor);
  }
}

// `path` is absolute, or else the file is `descriptor` or lies below it.
static struct Fault* find_fault(int descriptor, const char* path) {
  if (faults == NULL || faults[0].directory[0] == '\0') {
    return NULL;
  }
  char target[PATH_MAX];
  if (path == NULL || path[0] != '/') {
    char link[32];
    snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
    const ssize_t length = readlink(link, target, sizeof(target) - 1);
    target[length < 0 ? 0 : length] = '\0';
    path = target;
  }
  struct Fault* match = NULL;
  for (struct Fault* fault = faults; fault < faults + kFaultCount; ++fault) {
    const size_t length = strlen(fault->directory);
    if (length > 0 && strncmp(path, fault->directory, length) == 0 &&
        (path[length] == '/' || path[length] == '\0') && (match == NULL || fault->mode != kNone)) {
      match = fault;
    }
  }
  return match;
}

static bool is_blocked(int mode, enum Operation operation) {
  return mode == kBlocked || (mode == kBlockedReads && operation == kRead) ||
         (mode == kBlockedSyncs && operation == kSync);
}

// Waits as the fault demands, and returns the errno of the operation, or 0.
static int inject_fault(enum Operation operation, int descriptor, const char* path) {
  struct Fault* fault = find_fault(descriptor, path);
  if (fault == NULL) {
    return 0;
  }
  if (operation == kCachedRead) {
    // Nothing of a disk with faulty reads is in the page cache.
    const int mode = fault->mode;
    const bool has_read_errors = mode == kEio || mode == kUnreadable;
    return has_read_errors || mode == kSlow || is_blocked(mode, kRead) ? EAGAIN : 0;
  }
  if (is_blocked(fault->mode, operation)) {
    ++fault->blocked_call_count;
    while (is_blocked(fault->mode, operation)) {
      usleep(20000);
    }
    --fault->blocked_call_count;
  }
  const int mode = fault->mode;
  if (mode == kSlow || (mode == kSlowSyncs && operation == kSync)) {
    usleep(1000 * fault->delay_milliseconds);
  }
  const int error_count = fault->writeback_error_count;
  if (mode == kEio || (mode == kUnreadable && operation == kRead) ||
      (mode == kUnlistable && operation == kList) ||
      (operation == kSync && descriptor < kMaxDescriptorCount &&
       atomic_exchange(&seen_error_counts[descriptor], error_count) < error_count)) {
    return EIO;
  }
  return mode == kUnwritable && operation == kWrite ? EROFS : 0;
}

// A read that touches one of the two bad sectors fails, and the others see no fault.
static int inject_read_fault(enum Operation operation, int descriptor, off_t offset, size_t size) {
  const struct Fault* fault = find_fault(descriptor, NULL);
  if (fault == NULL || fault->mode != kBadSectors) {
    return inject_fault(operation, descriptor, NULL);
  }
  const off_t begin = (off_t)fault->first_bad_sector * kSectorBytes;
  return offset < begin + 2 * (off_t)kSectorBytes && begin < offset + (off_t)size ? EIO : 0;
}

#define INTERCEPT_WITH(type, name, parameters, arguments, injection, failure) \
  type name parameters {                                                      \
    static _Atomic(__typeof__(&name)) next;                                   \
    if (next == NULL) {                                                       \
      next = dlsym(RTLD_NEXT, #name);                                         \
    }                                                                         \
    const int error_number = injection;                                       \
    if (error_number != 0) {                                                  \
      errno = error_number;                                                   \
      return failure;                                                         \
    }                                                                         \
    return (*next)arguments;                                                  \
  }
#define INTERCEPT(type, name, parameters, arguments, operation, descriptor, path, failure)     \
  INTERCEPT_WITH(type, name, parameters, arguments, inject_fault(operation, descriptor, path), \
                 failure)
#define INTERCEPT_DESCRIPTOR(type, name, parameters, arguments, operation) \
  INTERCEPT(type, name, parameters, arguments, operation, file, NULL, -1)
#define INTERCEPT_PATH(name, parameters, arguments, operation) \
  INTERCEPT(int, name, parameters, arguments, operation, AT_FDCWD, path, -1)

// clang-format off
INTERCEPT_DESCRIPTOR(ssize_t, read, (int file, void* data, size_t size), (file, data, size), kRead)
INTERCEPT_WITH(ssize_t, pread, (int file, void* data, size_t size, off_t offset),
               (file, data, size, offset), inject_read_fault(kRead, file, offset, size), -1)
INTERCEPT_WITH(ssize_t, preadv2,
               (int file, const struct iovec* data, int count, off_t offset, int flags),
               (file, data, count, offset, flags),
               inject_read_fault(flags & RWF_NOWAIT ? kCachedRead : kRead, file, offset,
                                 data->iov_len), -1)
INTERCEPT_DESCRIPTOR(ssize_t, pwrite, (int file, const void* data, size_t size, off_t offset),
                     (file, data, size, offset), kWrite)
INTERCEPT_DESCRIPTOR(int, fsync, (int file), (file), kSync)
INTERCEPT_DESCRIPTOR(int, fdatasync, (int file), (file), kSync)
INTERCEPT_DESCRIPTOR(int, syncfs, (int file), (file), kSync)
INTERCEPT_PATH(stat, (const char* path, struct stat* status), (path, status), kLookup)
INTERCEPT_PATH(statvfs, (const char* path, struct statvfs* status), (path, status), kLookup)
INTERCEPT_PATH(access, (const char* path, int mode), (path, mode), kLookup)
INTERCEPT_PATH(mkdir, (const char* path, mode_t mode), (path, mode), kWrite)
INTERCEPT_PATH(rename, (const char* path, const char* new_path), (path, new_path), kWrite)
INTERCEPT_PATH(unlink, (const char* path), (path), kWrite)
INTERCEPT_PATH(remove, (const char* path), (path), kWrite)
INTERCEPT(int, unlinkat, (int directory, const char* path, int flags), (directory, path, flags),
          kWrite, directory, path, -1)
INTERCEPT(struct dirent*, readdir, (DIR* stream), (stream), kList, dirfd(stream), NULL, NULL)
// clang-format on

static int open_file(int directory, const char* path, int flags, va_list arguments) {
  static _Atomic(__typeof__(&openat)) next;
  if (next == NULL) {
    next = dlsym(RTLD_NEXT, "openat");
  }
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;
  const int error_number =
      inject_fault((flags & O_ACCMODE) == O_RDONLY ? kLookup : kWrite, directory, path);
  if (error_number != 0) {
    errno = error_number;
    return -1;
  }
  const struct Fault* fault = find_fault(directory, path);
  const int descriptor = (*next)(directory, path, flags, mode);
  if (descriptor >= 0 && descriptor < kMaxDescriptorCount) {
    seen_error_counts[descriptor] = fault == NULL ? 0 : fault->writeback_error_count;
  }
  return descriptor;
}

int openat(int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int descriptor = open_file(directory, path, flags, arguments);
  va_end(arguments);
  return descriptor;
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int descriptor = open_file(AT_FDCWD, path, flags, arguments);
  va_end(arguments);
  return descriptor;
}
