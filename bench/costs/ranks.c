/* One machine's ranks for the `costs` scenarios: processes that only call the C interface.
 *
 * Usage: bench_ranks POOL BLOCKS RANKS WARM_STEPS STEPS PERIOD Z Y X send|put|steps ENCODE
 *
 * The file BLOCKS has float32 blocks of that shape, which the ranks take in turn. After the warm steps it
 * prints a line, and reads the Unix time of the next step. After the last it prints each step's stall and the
 * ranks' CPU time as JSON. The ranks stay until its input ends, so that their uplink does. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <tidepool/steps.h>
#include <time.h>
#include <unistd.h>

typedef struct Load {
  const char* pool;
  const char* blocks;
  int64_t ranks, warm_steps, steps;
  double period;
  int64_t z, y, x;
  const char* call;
  int64_t encode;
} Load;

/* Ranks write a byte to `arrived`, and wait for `go` and `leave` to close. */
static int arrived[2], go[2], leave[2];
static double* start;  /* These three are shared by all. */
static double* cpu_s;  /* By rank. */
static double* stalls; /* By step, then by rank. */

static double seconds_on(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

static void sleep_until(double when) {
  const struct timespec time = {(time_t)when, (long)((when - (double)(time_t)when) * 1e9)};
  while (clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &time, NULL) != 0) continue;
}

static void require(int holds) {
  if (holds) return;
  perror("bench_ranks");
  _exit(1);
}

static void check(tidepool_status status) {
  if (status == TIDEPOOL_OK) return;
  (void)fprintf(stderr, "bench_ranks: %s\n", tidepool_last_error());
  _exit(1);
}

static int must_repeat(tidepool_status status) {
  if (status == TIDEPOOL_BUSY || status == TIDEPOOL_IN_DOUBT) return 1;
  check(status);
  return 0;
}

static void wait_with_the_others(int gate) {
  char byte = 0;
  require(write(arrived[1], &byte, 1) == 1 && read(gate, &byte, 1) == 0);
}

static float* read_block(const Load* load, int64_t rank) {
  const int64_t bytes = 4 * load->z * load->y * load->x;
  const int file = open(load->blocks, O_RDONLY);
  float* values = malloc(bytes);
  require(file >= 0 && pread(file, values, bytes, rank * bytes % lseek(file, 0, SEEK_END)) == bytes);
  close(file);
  return values;
}

static void save(const Load* load, tidepool_sim* sim, const tidepool_field* field, int64_t rank, int64_t step,
                 const float* values) {
  const tidepool_block block = {sizeof block,
                                .step = step,
                                .field = field->name,
                                .block = rank,
                                .dimensions = 3,
                                .start = {rank * load->z},
                                .shape = {load->z, load->y, load->x},
                                .float32 = values};
  if (strcmp(load->call, "send") == 0) {
    while (must_repeat(tidepool_send(sim, &block))) continue;
  } else if (strcmp(load->call, "put") == 0) {
    check(tidepool_put(sim, &block));
    check(tidepool_flush(sim, TIDEPOOL_FOREVER));
  } else {
    const tidepool_array array = {sizeof array, field, .start = {rank * load->z},
                                  .shape = {load->z, load->y, load->x}, .values = values};
    tidepool_step attempt;
    check(tidepool_step_begin(sim, step, NULL, NULL, &attempt));
    check(tidepool_step_put(attempt, &array, TIDEPOOL_FOREVER));
    while (must_repeat(tidepool_step_end(attempt))) continue;
  }
}

static void run_rank(const Load* load, int64_t rank) {
  const float* values = read_block(load, rank);
  const int has_whole_steps = strcmp(load->call, "steps") == 0;
  const tidepool_options options = {sizeof options, .encode = load->encode};
  const tidepool_field field = {sizeof field,
                                .name = "u",
                                .dimensions = 3,
                                .shape = {load->z * load->ranks, load->y, load->x},
                                .blocks = has_whole_steps ? 0 : load->ranks,
                                .abs_error = 1e-3};
  const tidepool_declaration of_blocks = {sizeof of_blocks, "costs", "1", .fields = &field, .field_count = 1};
  const tidepool_declaration of_steps = {sizeof of_steps, "costs", "1", .writer = rank,
                                         .writers = load->ranks};
  tidepool_pool* pool = NULL;
  tidepool_sim* sim = NULL;
  check(tidepool_connect(load->pool, &options, &pool));
  check(tidepool_open(pool, has_whole_steps ? &of_steps : &of_blocks, &sim));
  for (int64_t step = 0; step < load->warm_steps; ++step) save(load, sim, &field, rank, step, values);
  wait_with_the_others(go[0]);
  const double cpu_before = seconds_on(CLOCK_PROCESS_CPUTIME_ID);
  double due = *start;
  for (int64_t step = 0; step < load->steps; ++step) {
    if (step == 0 || load->period > 0) sleep_until(due);
    save(load, sim, &field, rank, load->warm_steps + step, values);
    const double saved = seconds_on(CLOCK_REALTIME);
    stalls[step * load->ranks + rank] = saved - due;
    due = load->period > 0 ? due + load->period : saved;
  }
  cpu_s[rank] = seconds_on(CLOCK_PROCESS_CPUTIME_ID) - cpu_before;
  wait_with_the_others(leave[0]);
  _exit(0);
}

static void await_ranks(const Load* load) {
  char byte = 0;
  for (int64_t rank = 0; rank < load->ranks; ++rank) require(read(arrived[0], &byte, 1) == 1);
}

static void report(const Load* load) {
  double all_cpu_s = 0;
  for (int64_t rank = 0; rank < load->ranks; ++rank) all_cpu_s += cpu_s[rank];
  printf("{\"ranks_cpu_s\": %f, \"stalls\": [", all_cpu_s);
  for (int64_t step = 0; step < load->steps; ++step) {
    const double* waits = stalls + step * load->ranks;
    double longest = 0;
    for (int64_t rank = 0; rank < load->ranks; ++rank)
      longest = waits[rank] > longest ? waits[rank] : longest;
    printf("%s%f", step == 0 ? "" : ", ", longest);
  }
  puts("]}");
}

static void end_with_a_failed_rank(int signal_number) { _exit(signal_number); }

static int64_t number(const char* text) { return strtoll(text, NULL, 10); }

int main(int argc, char** argv) {
  require(argc == 12 && setvbuf(stdout, NULL, _IOLBF, 0) == 0);
  const Load load = {argv[1],         argv[2],         number(argv[3]),
                     number(argv[4]), number(argv[5]), strtod(argv[6], NULL),
                     number(argv[7]), number(argv[8]), number(argv[9]),
                     argv[10],        number(argv[11])};
  start = mmap(NULL, sizeof(double) * (1 + load.ranks * (1 + load.steps)), PROT_READ | PROT_WRITE,
               MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  require(start != MAP_FAILED && !pipe2(arrived, O_CLOEXEC) && !pipe2(go, O_CLOEXEC) &&
          !pipe2(leave, O_CLOEXEC));
  cpu_s = start + 1;
  stalls = cpu_s + load.ranks;
  (void)signal(SIGCHLD, end_with_a_failed_rank);
  for (int64_t rank = 0; rank < load.ranks; ++rank) {
    const pid_t child = fork();
    require(child >= 0);
    if (child > 0) continue;
    (void)signal(SIGCHLD, SIG_DFL);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    close(go[1]);
    close(leave[1]);
    run_rank(&load, rank);
  }
  await_ranks(&load);
  puts("ready");
  char line[64];
  require(fgets(line, sizeof line, stdin) != NULL);
  *start = strtod(line, NULL);
  close(go[1]);
  await_ranks(&load);
  report(&load);
  while (getchar() != EOF) continue;
  (void)signal(SIGCHLD, SIG_DFL);
  close(leave[1]);
  while (wait(NULL) > 0) continue;
  return 0;
}
