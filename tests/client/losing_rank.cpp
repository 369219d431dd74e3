// Makes two puts that conflict, and ends in the way that its second argument names. The first is a pool file.
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <functional>
#include <map>
#include <tidepool/tidepool.hpp>

namespace {

std::string pool_file;
std::string ending;
std::optional<tidepool::Simulation> kept;

tidepool::Simulation open_run(const tidepool::Pool& pool = tidepool::Pool(pool_file)) {
  return pool.open({.name = "losing " + ending, .fields = {{.name = "u", .shape = {1}, .lossless = true}}});
}

void lose(const tidepool::Simulation& sim) {
  for (const float value : {1.0F, 2.0F}) sim.put(0, "u", 0, {0}, tidepool::Array(&value, {1}));
}

void lose_and_exit(int status) {
  const tidepool::Simulation sim = open_run();
  lose(sim);
  std::exit(status);
}

// Loses a put, and catches what `then` throws once the pool has been dropped.
void lose_and_catch(const std::function<void(const tidepool::Pool&, const tidepool::Simulation&)>& then) {
  try {
    const tidepool::Pool pool(pool_file);
    const tidepool::Simulation sim = open_run(pool);
    lose(sim);
    then(pool, sim);
  } catch (const tidepool::Error&) {
    std::puts("caught");
  }
}

void lose_and_fork() {
  lose(open_run());
  if (::fork() == 0) std::exit(0);
  int status = 0;
  ::wait(&status);
  std::printf("child %d\n", status);
}

}  // namespace

int main(int /*argc*/, char** argv) {
  pool_file = argv[1];
  ending = argv[2];
  const std::map<std::string, std::function<void()>> endings{
      {"dropped", [] { lose(open_run()); }},
      {"static", [] { lose(kept.emplace(open_run())); }},
      {"exit", [] { lose_and_exit(0); }},
      {"exit-3", [] { lose_and_exit(3); }},
      {"exit-256", [] { lose_and_exit(256); }},
      {"in-handler",
       [] {
         (void)std::atexit([] { lose(*kept); });
         kept = open_run();
       }},
      {"fork", lose_and_fork},
      {"flushed", [] { lose_and_catch([](auto&, auto& sim) { sim.flush(); }); }},
      {"closed", [] { lose_and_catch([](auto& pool, auto&) { pool.close(); }); }},
      {"other-error", [] { lose_and_catch([](auto& pool, auto&) { (void)pool.open({}); }); }}};
  (void)std::atexit([] { std::puts("cleaned up"); });
  endings.at(ending)();
}
