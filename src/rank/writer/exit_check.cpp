#include "rank/writer/exit_check.hpp"

#include "rank/writer/workers_runs.hpp"
#include "rank/writer/writer.hpp"

namespace tp {
namespace {

constexpr Duration kNoLimit = 1h;  // Leaving has limits of its own.

// For the runs that only its workers have opened.
void adopt_last_words() {
  for (const WorkersRun& run : workers_runs()) {
    const Result<PoolFile> pool = read_pool_file(run.pool_file);
    if (!pool) continue;
    const Launch launch{
        .run = run.declaration.id.run, .rank = run.seat.number, .ranks = run.seat.count, .seat = run.seat};
    const auto process = Attendance::of(digest_of(bytes_of(serialize(run.declaration))))->lock();
    if (process->visits == 0)
      process->last_word =
          std::make_shared<LastWord>(LastWord{run.pool_file, *pool, run.declaration, launch});
  }
}

}  // namespace

Result<> check_at_exit() {
  adopt_last_words();
  const WriterOptions options{.sharing = std::nullopt};
  std::map<std::pair<std::filesystem::path, Key>, Writer> writers;
  for (const std::shared_ptr<const LastWord>& word : Attendance::take_last_words()) {
    writers.try_emplace({word->path, word->pool.credentials.key}, word->path, word->pool, options)
        .first->second.say(*word);
  }
  Result<> outcome;
  for (auto& [pool, writer] : writers) {
    Result<> closed = writer.close(kNoLimit);
    if (!closed && !outcome) closed.error().message += ". " + outcome.error().message;
    if (!closed) outcome = std::move(closed);
  }
  return outcome;
}

Result<> check_ended_job(const std::filesystem::path& path, const PoolFile& pool,
                         const Declaration& declaration, const std::string& jobs_run) {
  Writer writer(path, pool, {.sharing = std::nullopt});
  const std::string& name = declaration.id.run;
  const Result<Writer::Run*> run =
      writer.open(declaration, {.run = name, .is_judge = true, .may_have_other_jobs = name != jobs_run});
  return run ? writer.close(kNoLimit) : fail(run.error());
}

}  // namespace tp
