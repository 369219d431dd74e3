// Forks while another thread makes the process's first connection, at many moments. The child must connect.
#include <sys/wait.h>
#include <unistd.h>

#include <thread>
#include <tidepool/tidepool.hpp>

namespace {

void open_run(const char* pool_file) {
  (void)tidepool::Pool(pool_file).open(
      {.name = "forks", .run = "r", .fields = {{.name = "u", .shape = {1}, .lossless = true}}});
}

template <class Work>
bool succeeds_in_a_child(Work work) {
  const pid_t child = fork();
  if (child == 0) _exit(work() ? 0 : 1);
  int status = 1;
  waitpid(child, &status, 0);
  return status == 0;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const auto connect = [&] {
    alarm(30);
    open_run(argv[1]);
    return true;
  };
  for (useconds_t pause = 0; pause < 1000; pause += 5) {
    const auto race = [&] {
      const std::jthread first(open_run, argv[1]);
      usleep(pause);
      return succeeds_in_a_child(connect);
    };
    if (!succeeds_in_a_child(race)) return 1;
  }
}
