// Preloaded into one machine's processes, this gives them a wrong date and failing syncs, whenever files say so.
// libfaketime will not do: it also shifts absolute timerfd deadlines on the monotonic clock, which a real jump does not.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

// A setting is a symbolic link to a number, which can be changed and read in one step.
static long setting(const char* variable) {
  const int before = errno;
  const char* path = getenv(variable);
  char text[32] = {0};
  const long value = path && readlink(path, text, sizeof text - 1) > 0 ? atol(text) : 0;
  errno = before;
  return value;
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  if (syscall(SYS_clock_gettime, clock, now) != 0) return -1;
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += setting("CLOCK_OFFSET_S");
  return 0;
}

int gettimeofday(struct timeval* now, void* zone) {
  if (syscall(SYS_gettimeofday, now, zone) != 0) return -1;
  now->tv_sec += setting("CLOCK_OFFSET_S");
  return 0;
}

time_t time(time_t* copy) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (copy) *copy = now.tv_sec;
  return now.tv_sec;
}

static int sync_or_fail(long call, int descriptor) {
  if (!setting("SYNCS_FAIL")) return syscall(call, descriptor);
  errno = EIO;
  return -1;
}

int fsync(int descriptor) { return sync_or_fail(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_or_fail(SYS_fdatasync, descriptor); }
