// Adds the signed 64-bit number of seconds in the file that CLOCK_OFFSET_FILE names to the wall clock.
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *offset_s;

__attribute__((constructor)) static void map_offset_file(void) {
    const char *path = getenv("CLOCK_OFFSET_FILE");
    if (!path) return;
    int descriptor = open(path, O_RDONLY);
    offset_s = mmap(NULL, sizeof *offset_s, PROT_READ, MAP_SHARED, descriptor, 0);
    if (offset_s == MAP_FAILED) abort();
    close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && offset_s) time->tv_sec += *offset_s;
    return result;
}
