// Preloaded into a server. The file that KNOBS names makes its disk slow, hung or failing, and its
// clock wrong, while it runs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>

// Not from unistd.h, whose prototypes the wrappers below do not have.
int usleep(unsigned);

enum { SYNC_MS, IO_MS, HANG, FAIL_WRITE, FAIL_READ, FAIL_SYNC, CLOCK_S, KNOBS };

static volatile int unset[KNOBS], *knob = unset;

__attribute__((constructor)) static void map_knobs(void) {
  knob = mmap(0, 4096, PROT_READ, MAP_SHARED, open(getenv("KNOBS"), O_RDONLY), 0);
}

// Delays a call on a file or folder, and says whether it fails.
static int fails(int fd, int delay, int percent) {
  struct stat file;
  if (!(knob[delay] | knob[HANG] | knob[percent]) || fd < 3 || fstat(fd, &file)) return 0;
  if (!S_ISREG(file.st_mode) && !S_ISDIR(file.st_mode)) return 0;
  int is_of_proc = !file.st_blocks && !file.st_size && percent == FAIL_READ;
  if (is_of_proc) return 0;
  while (knob[HANG]) usleep(10000);
  if (knob[delay]) usleep(knob[delay] * 1000);
  return knob[percent] && random() % 100 < knob[percent];
}

#define WRAP(call, delay, percent)              \
  long call(int fd, long a, long b, long c) {   \
    static long (*real)(int, long, long, long); \
    if (!real) real = dlsym(RTLD_NEXT, #call);  \
    if (fails(fd, delay, percent)) {            \
      errno = EIO;                              \
      return -1;                                \
    }                                           \
    return real(fd, a, b, c);                   \
  }

WRAP(fsync, SYNC_MS, FAIL_SYNC)
WRAP(fdatasync, SYNC_MS, FAIL_SYNC)
WRAP(write, IO_MS, FAIL_WRITE)
WRAP(writev, IO_MS, FAIL_WRITE)
WRAP(pwrite64, IO_MS, FAIL_WRITE)
WRAP(pwritev, IO_MS, FAIL_WRITE)
WRAP(pread64, IO_MS, FAIL_READ)

int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += knob[CLOCK_S];
  return result;
}
