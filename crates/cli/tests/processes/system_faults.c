// Preloaded into the processes of system_faults.rs: a slow name server, a wrong wall clock and a full disk.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netdb.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// Every name resolves to 127.0.0.1 after TEST_LOOKUP_DELAY_MS. No name server is asked.
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    (void)name;
    __typeof__(getaddrinfo) *original = dlsym(RTLD_NEXT, "getaddrinfo");
    const char *delay_ms = getenv("TEST_LOOKUP_DELAY_MS");
    usleep(delay_ms ? 1000 * atoi(delay_ms) : 0);
    return original("127.0.0.1", service, hints, result);
}

// The wall clock is 30 days ahead while the file that TEST_CLOCK_FILE names exists.
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    const char *file = getenv("TEST_CLOCK_FILE");
    if (clock == CLOCK_REALTIME && file && access(file, F_OK) == 0) {
        time->tv_sec += 30 * 86400;
    }
    return result;
}

// No file longer than the enclave's counter is written while the file that TEST_FULL_DISK_FILE names exists.
ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    const char *file = getenv("TEST_FULL_DISK_FILE");
    struct stat status;
    if (file && access(file, F_OK) == 0 && fstat(descriptor, &status) == 0 && status.st_size > 65536) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}
