// Preloaded into the nodes by `measure_faults.py`. Once a process has received SIGUSR2, its positioned
// writes share one disk of 20 MiB/s and 200 operations per second.
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

#define BYTES_PER_SECOND (20 << 20)
#define OPERATION_US 5000

static volatile sig_atomic_t is_slow;
static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;

static void handle_signal(int number) { is_slow = number == SIGUSR2; }

__attribute__((constructor)) static void install_handler(void) { signal(SIGUSR2, handle_signal); }

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    if (is_slow) {
        size_t transfer_us = length * 1000000 / BYTES_PER_SECOND;
        pthread_mutex_lock(&disk);
        usleep(transfer_us > OPERATION_US ? transfer_us : OPERATION_US);
        pthread_mutex_unlock(&disk);
    }
    return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}
