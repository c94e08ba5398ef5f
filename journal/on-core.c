// Records which thread has core 0, at every switch, and with a rate also where it is. on_core FILE SAMPLES_PER_S
#define _GNU_SOURCE
#include <linux/perf_event.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { kPages = 256, kRingBytes = kPages * 4096, kMostThreads = 1 << 22 };
static volatile sig_atomic_t is_over;
static unsigned char is_named[kMostThreads / 8];
static void end(int signal) { is_over = signal; }

static void name(FILE* names, uint32_t pid, uint32_t tid) {
  if (tid >= kMostThreads || is_named[tid / 8] >> tid % 8 & 1) return;
  is_named[tid / 8] |= 1 << tid % 8;
  char path[64], program[32] = "gone", words[256] = "";
  snprintf(path, sizeof path, "/proc/%u/comm", pid);
  FILE* file = fopen(path, "r");
  if (file) fscanf(file, "%31s", program), fclose(file);
  snprintf(path, sizeof path, "/proc/%u/cmdline", pid);
  if (!strcmp(program, "tickgrid") && (file = fopen(path, "r"))) fread(words, 1, sizeof words - 2, file), fclose(file);
  fprintf(names, "%u %u %s %s\n", tid, pid, tid ? program : "idle", words + strlen(words) + 1);
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const int rate = atoi(argv[2]);
  struct perf_event_attr wanted = {.type = PERF_TYPE_SOFTWARE, .size = sizeof wanted, .context_switch = 1,
      .config = rate ? PERF_COUNT_SW_CPU_CLOCK : PERF_COUNT_SW_DUMMY, .sample_period = rate ? 1000000000 / rate : 1,
      .sample_type = PERF_SAMPLE_IP | PERF_SAMPLE_TID | PERF_SAMPLE_TIME, .sample_id_all = 1, .use_clockid = 1,
      .clockid = CLOCK_MONOTONIC};
  const int events = syscall(SYS_perf_event_open, &wanted, -1, 0, -1, 0);
  if (events < 0) return perror("perf_event_open"), 1;
  struct perf_event_mmap_page* page = mmap(0, 4096 + kRingBytes, PROT_READ | PROT_WRITE, MAP_SHARED, events, 0);
  const char* ring = (char*)page + 4096;
  char path[256];
  snprintf(path, sizeof path, "%s.names", argv[1]);
  FILE *out = fopen(argv[1], "w"), *names = fopen(path, "w");
  signal(SIGTERM, end);
  while (!is_over) {
    usleep(300000);
    uint64_t at = page->data_tail;
    for (const uint64_t head = __atomic_load_n(&page->data_head, __ATOMIC_ACQUIRE); at < head;) {
      uint64_t word[4];
      for (int i = 0; i < 4; ++i) memcpy(word + i, ring + (at + 8 * i) % kRingBytes, 8);
      struct perf_event_header header;
      memcpy(&header, word, sizeof header);
      at += header.size;
      // A switch is (time, thread, 0), and a sample (time, thread, address).
      const int is_sample = header.type == PERF_RECORD_SAMPLE;
      const int is_out = header.type == PERF_RECORD_SWITCH_CPU_WIDE && header.misc & PERF_RECORD_MISC_SWITCH_OUT;
      const int is_in = header.type == PERF_RECORD_SWITCH_CPU_WIDE && !is_out;
      // Some kernels report no switch from or to the idle thread on its behalf, so each is taken from the other side.
      if (!is_sample && !is_in && !(is_out && word[1] == 0)) continue;
      const uint64_t thread = is_out ? 0 : word[2], record[3] = {word[3], thread >> 32, is_sample ? word[1] : 0};
      name(names, thread, thread >> 32);
      fwrite(record, sizeof record, 1, out);
    }
    __atomic_store_n(&page->data_tail, at, __ATOMIC_RELEASE);
    fflush(out), fflush(names);
  }
}
