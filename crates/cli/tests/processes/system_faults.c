// Preloaded into the processes of system_faults.rs: a slow name server, a wrong wall clock and a full or hung disk.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netdb.h>
#include <pthread.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int is_fault_active(const char *variable) {
    const char *file = getenv(variable);
    return file && access(file, F_OK) == 0;
}

// Every name resolves to 127.0.0.1 after TEST_LOOKUP_DELAY_MS. No name server is asked.
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    (void)name;
    __typeof__(getaddrinfo) *original = dlsym(RTLD_NEXT, "getaddrinfo");
    const char *delay_ms = getenv("TEST_LOOKUP_DELAY_MS");
    usleep(delay_ms ? 1000 * atoi(delay_ms) : 0);
    return original("127.0.0.1", service, hints, result);
}

// A connection to a port that TEST_REFUSED_PORTS has between two colons is refused.
int connect(int descriptor, __CONST_SOCKADDR_ARG address, socklen_t length) {
    const char *ports = getenv("TEST_REFUSED_PORTS");
    if (ports && address.__sockaddr__->sa_family == AF_INET) {
        char port[8];
        snprintf(port, sizeof port, ":%u:", ntohs(address.__sockaddr_in__->sin_port));
        if (strstr(ports, port)) return errno = ECONNREFUSED, -1;
    }
    return syscall(SYS_connect, descriptor, address.__sockaddr__, length);
}

// The wall clock is 30 days ahead while the file that TEST_CLOCK_FILE names exists.
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && is_fault_active("TEST_CLOCK_FILE")) {
        time->tv_sec += 30 * 86400;
    }
    return result;
}

// The process starts at most TEST_MAX_THREAD_STARTS threads, and none while the file that TEST_THREAD_LIMIT_FILE names exists.
int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *argument) {
    static _Atomic int start_count;
    const char *max_count = getenv("TEST_MAX_THREAD_STARTS");
    if (max_count && start_count++ >= atoi(max_count)) return EAGAIN;
    if (is_fault_active("TEST_THREAD_LIMIT_FILE")) return EAGAIN;
    __typeof__(pthread_create) *original = dlsym(RTLD_NEXT, "pthread_create");
    return original(thread, attributes, run, argument);
}

// The process starts no child while the file that TEST_PROCESS_LIMIT_FILE names exists.
int posix_spawnp(pid_t *pid, const char *file, const posix_spawn_file_actions_t *actions,
                 const posix_spawnattr_t *attributes, char *const arguments[], char *const environment[]) {
    if (is_fault_active("TEST_PROCESS_LIMIT_FILE")) return EAGAIN;
    __typeof__(posix_spawnp) *original = dlsym(RTLD_NEXT, "posix_spawnp");
    return original(pid, file, actions, attributes, arguments, environment);
}

static int has_path_suffix(int descriptor, const char *suffix) {
    char link[64], path[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, sizeof path), suffix_length = strlen(suffix);
    return length >= suffix_length && memcmp(path + length - suffix_length, suffix, suffix_length) == 0;
}

static int has_path_part(int descriptor, const char *part) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, part);
}

// A write of the log blocks while the file that TEST_HUNG_LOG_FILE names exists, and one of the counter while
// that of TEST_HUNG_COUNTER_FILE does. While that of
// TEST_FULL_DISK_FILE exists, only short files are written, and the counter within its allocated space.
ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    // A write of the statement store takes 0.5 s while the file that TEST_SLOW_STATEMENTS_FILE names exists.
    if (is_fault_active("TEST_SLOW_STATEMENTS_FILE") && has_path_suffix(descriptor, "/statements.journal")) {
        usleep(500000);
    }
    // It blocks while that of TEST_HUNG_STATEMENTS_FILE does.
    while ((is_fault_active("TEST_HUNG_STATEMENTS_FILE") && has_path_suffix(descriptor, "/statements.journal")) ||
           (is_fault_active("TEST_HUNG_LOG_FILE") && has_path_suffix(descriptor, ".segment")) ||
           (is_fault_active("TEST_HUNG_COUNTER_FILE") && has_path_suffix(descriptor, "/counter"))) {
        usleep(10000);
    }
    struct stat status;
    if (is_fault_active("TEST_FULL_DISK_FILE") && fstat(descriptor, &status) == 0 &&
        (has_path_suffix(descriptor, "/counter") ? offset + (off64_t)length > status.st_blocks * 512 : status.st_size > 65536)) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}

// Every read of a segment fails, even beyond its end, while the file that TEST_UNREADABLE_LOG_FILE names exists.
ssize_t pread64(int descriptor, void *bytes, size_t length, off64_t offset) {
    if (is_fault_active("TEST_UNREADABLE_LOG_FILE") && has_path_suffix(descriptor, ".segment")) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, bytes, length, offset);
}

// Blocks while the file that TEST_HUNG_DISK_FILE names exists. Fails for the statement store while that of
// TEST_FAILED_SYNC_FILE does.
int fdatasync(int descriptor) {
    if (is_fault_active("TEST_FAILED_SYNC_FILE") &&
        (has_path_suffix(descriptor, "/statements.journal") || has_path_suffix(descriptor, "/statements.redb"))) {
        errno = EIO;
        return -1;
    }
    // It blocks for evidence alone while that of TEST_HUNG_EVIDENCE_FILE does.
    while (is_fault_active("TEST_HUNG_DISK_FILE") ||
           (is_fault_active("TEST_HUNG_EVIDENCE_FILE") && has_path_part(descriptor, "/data/evidence/"))) {
        usleep(10000);
    }
    return syscall(SYS_fdatasync, descriptor);
}

__attribute__((destructor)) static void abort_at_exit(void) {
    if (getenv("TEST_ABORT_AT_EXIT")) abort();
}
