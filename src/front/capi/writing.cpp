#include "front/capi/writing.hpp"

#include "common/base/home.hpp"
#include "common/net/credentials.hpp"
#include "front/capi/calls.hpp"
#include "front/capi/reading_jobs.hpp"
#include "rank/writer/exit_check.hpp"
#include "rank/writer/main_thread.hpp"

namespace tp::capi {
namespace {

// As the library loads: a fork in the midst of a first use would leave the child waiting for ever.
[[gnu::constructor]] void load() {
  prepare_exit_guard();
  (void)process_token();
  (void)random_key();
  if (Surroundings().may_be_a_rank()) pass_on_lineage();
  if (inherited_job({})) note_start();
  watch_main_thread();
}

}  // namespace

Result<tidepool_sim*> open_run(tidepool_pool& pool, Declaration declaration, int64_t writer, Launch launch) {
  // A launch that does not give its size has a rank for each writer.
  if (launch.seat && launch.ranks == 0 && launch.rank == writer) launch.seat->count = declaration.writers;
  return pool.writer.open(std::move(declaration), std::move(launch))
      .and_then([&](Writer::Run* run) {
        return run->declaration.writers == 0 ? Writer::Seated{run} : pool.writer.take_seat(*run, writer);
      })
      .map([&](Writer::Seated seat) {
        note_opening();
        note_own_run(seat.run->declaration.id);
        const std::lock_guard lock(pool.sims_mutex);
        const tidepool_sim opened{pool, *seat.run, seat.steps};
        return &pool.sims.try_emplace({seat.run, seat.steps}, opened).first->second;
      });
}

}  // namespace tp::capi

using tp::Result;
using tp::Writer;
using namespace tp::capi;  // NOLINT(google-build-using-namespace)

tidepool_status tidepool_connect(const char* path, const tidepool_options* options, tidepool_pool** pool) {
  return as_call([&]() -> Result<> {
    if (pool == nullptr) return null_argument("pool");
    *pool = nullptr;
    if (path == nullptr) return null_argument("path");
    auto settings = convert(options);
    if (!settings) return tp::fail(settings.error());
    if (settings->writer.sharing) settings->writer.sharing->job = tp::find_job({});
    const std::string expanded = tp::expand_home(path);
    const auto file = tp::read_pool_file(expanded);
    if (!file) return tp::fail(file.error());
    auto made = std::make_unique<tidepool_pool>(expanded, *file, *settings);
    tp::watch_main_thread();
    guard_at_exit(made.get());
    *pool = made.release();
    return {};
  });
}

tidepool_status tidepool_open(tidepool_pool* pool, const tidepool_declaration* declaration,
                              tidepool_sim** sim) {
  if (sim != nullptr) *sim = nullptr;
  return with_writer(pool, [&](Writer& /*writer*/) -> Result<> {
    if (sim == nullptr) return null_argument("sim");
    return convert(declaration)
        .and_then([&](tp::Declaration&& converted) {
          return tp::choose_run(declaration->run, {}).and_then([&](tp::Launch&& launch) {
            return open_run(*pool, std::move(converted), declaration->writer, std::move(launch));
          });
        })
        .map([&](tidepool_sim* opened) { *sim = opened; });
  });
}

const char* tidepool_run(const tidepool_sim* sim) {
  return sim == nullptr ? "" : sim->run.declaration.id.run.c_str();
}

tidepool_status tidepool_send(tidepool_sim* sim, const tidepool_block* block) {
  return with_writer(sim, [&](Writer& writer) {
    return status_of_send(
        convert(block).and_then([&](const auto& given) { return writer.send(sim->run, given); }));
  });
}

tidepool_status tidepool_put(tidepool_sim* sim, const tidepool_block* block) {
  return tidepool_put_within(sim, block, TIDEPOOL_FOREVER);
}

tidepool_status tidepool_put_within(tidepool_sim* sim, const tidepool_block* block, double seconds) {
  return tidepool_put_sliced(sim, block, seconds, seconds);
}

tidepool_status tidepool_put_sliced(tidepool_sim* sim, const tidepool_block* block, double seconds,
                                    double left) {
  const tp::Duration spent = give_way_to_exit();
  return with_writer(sim, [&](Writer& writer) {
    return convert(block).and_then([&](const auto& given) {
      return writer.put(sim->run, given, sim->pool.limit(seconds) - spent, sim->pool.limit(left) - spent);
    });
  });
}

tidepool_status tidepool_flush(tidepool_sim* sim, double seconds) {
  uint64_t mark = 0;
  return tidepool_flush_marked(sim, &mark, seconds);
}

tidepool_status tidepool_flush_marked(tidepool_sim* sim, uint64_t* mark, double seconds) {
  return with_writer(sim, [&](Writer& writer) -> Result<> {
    if (mark == nullptr) return null_argument("mark");
    return writer.flush(sim->run, sim->pool.limit(seconds), *mark);
  });
}

tidepool_status tidepool_finish(tidepool_sim* sim, int64_t last_step, double seconds) {
  return with_writer(sim, [&](Writer& writer) {
    const tp::Duration limit = sim->pool.limit(seconds);
    return sim->steps == nullptr ? writer.finish(sim->run, last_step, limit)
                                 : writer.finish({&sim->run, sim->steps}, last_step, limit);
  });
}

tidepool_status tidepool_wait(tidepool_pool* pool, double seconds) {
  if (pool != nullptr && pool->inherited()) return TIDEPOOL_OK;  // Its puts are the parent's.
  return with_writer(pool, [&](Writer& writer) { return writer.wait(pool->limit(seconds)); });
}

tidepool_status tidepool_leave(tidepool_pool* pool, double seconds) {
  if (pool != nullptr && pool->inherited()) return TIDEPOOL_OK;
  return with_writer(pool, [&](Writer& writer) { return writer.leave(pool->limit(seconds)); });
}

tidepool_status tidepool_close(tidepool_pool* pool, double seconds) {
  if (pool != nullptr && pool->inherited()) return TIDEPOOL_OK;
  return with_writer(pool, [&](Writer& writer) {
    pool->blind_appends.settle(pool->limit(seconds));
    return writer.close(pool->limit(seconds));
  });
}

tidepool_status tidepool_check_at_exit() { return as_call(tp::check_at_exit); }

tidepool_status tidepool_fail_at_exit() {
  return guarded([] {
    note_loss_for_exit();
    return TIDEPOOL_OK;
  });
}

void tidepool_free(tidepool_pool* pool) {
  // After an interrupted call, the pool is left to the exit.
  if (pool == nullptr || pool->inherited() || tp::Activity::is_interrupted()) return;
  const tp::Activity call(tp::Activity::kInCall);
  const std::unique_ptr<tidepool_pool> owned(pool);
  end_unclosed(pool);
}
