// Preloaded into the processes of system_faults.rs: a slow name server and a wrong wall clock.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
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
