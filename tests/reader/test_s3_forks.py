"""A child finds none of OpenSSL's locks taken, whatever its parent's threads were reading from S3."""

from support.build import BUILD, ROOT, run_program

FORKING = """
#include <pthread.h>
#include <signal.h>
#include <sys/wait.h>
#include <tidepool/results.h>
#include <unistd.h>
void* look(void* location) {
  tidepool_results* results;
  const char** names;
  size_t count;
  if (tidepool_results_open(location, &results) || tidepool_results_simulations(results, &names, &count))
    _exit(2);
  return NULL;
}
int main(int argc, char** argv) {
  pthread_t thread;
  int status, worst = 0;
  for (int i = 0; i < 2; ++i) pthread_create(&thread, NULL, look, argv[1]);
  for (int i = 0; i < 16; ++i) {
    if (fork() == 0) alarm(10), look(argv[1]), _exit(0);
  }
  while (wait(&status) > 0) worst |= status == SIGALRM ? 1 : status ? 2 : 0;
  _exit(worst);
}"""


def test_a_child_may_be_forked_during_the_first_requests(bucket, tmp_path):
    (tmp_path / "forking.c").write_text(FORKING)
    run_program("cc", "-pthread", f"-I{ROOT}/include", "forking.c", "-o", "forking", f"-L{BUILD}/lib",
                f"-Wl,-rpath,{BUILD}/lib", "-ltidepool", cwd=tmp_path)
    for _ in range(20):
        run_program(tmp_path / "forking", bucket.location)
