/* Loaded into the nodes of a rigged system, to give one of them a wrong clock or a disk that hangs.
 *
 * The file $SWITCHES/NODE holds the node's switches. `System.switch` changes them while it runs.
 * A process that workers share has the clock of its first, and a file has the disk of the worker in
 * whose directory it is. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define MAX_WORKERS 64

typedef volatile struct { int clock_error, reads_hang, writes_hang, hung_calls; } Switches;

static Switches off, *own = &off, *of_workers[MAX_WORKERS];
static int is_shared;
static int (*true_clock)(clockid_t, struct timespec *);

static Switches *switches_named(const char *node) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("SWITCHES"), node);
    int file = open(path, O_RDWR);
    if (file < 0) return &off;
    Switches *switches = mmap(NULL, sizeof off, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    return switches;
}

/* A node's command is `PROGRAM node --dir DIR NODE... [--shared]`. */
__attribute__((constructor)) static void find_switches(int count, char **words) {
    if (count < 5 || strcmp(words[1], "node")) return;
    own = switches_named(words[4]);
    is_shared = !strcmp(words[count - 1], "--shared");
    for (int number = 0; is_shared && number < MAX_WORKERS; number++) {
        char name[32];
        snprintf(name, sizeof name, "worker-%d", number);
        of_workers[number] = switches_named(name);
    }
}

static Switches *switches_of(int file) {
    if (!is_shared) return own;
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    char *name = readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/worker-") : NULL;
    int number = name ? atoi(name + strlen("/worker-")) : MAX_WORKERS;
    return number < MAX_WORKERS ? of_workers[number] : &off;
}

static void hang_while(volatile int *is_on, Switches *switches) {
    if (*is_on) switches->hung_calls++;
    while (*is_on) usleep(20000);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!true_clock) true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int status = true_clock(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += own->clock_error;
    return status;
}

ssize_t pread64(int file, void *bytes, size_t length, off64_t offset) {
    Switches *switches = switches_of(file);
    hang_while(&switches->reads_hang, switches);
    return syscall(SYS_pread64, file, bytes, length, offset);
}

/* This is how a worker asks the page cache, which has nothing of a disk whose reads hang. */
ssize_t preadv2(int file, const struct iovec *places, int count, off_t offset, int flags) {
    if (switches_of(file)->reads_hang) return errno = EAGAIN, -1;
    return syscall(SYS_preadv2, file, places, count, offset, 0, flags);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    Switches *switches = switches_of(file);
    hang_while(&switches->writes_hang, switches);
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}
