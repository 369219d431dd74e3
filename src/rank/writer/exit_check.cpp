#include "rank/writer/exit_check.hpp"

#include "rank/writer/writer.hpp"

namespace tp {
namespace {

constexpr Duration kNoLimit = 1h;  // Leaving has limits of its own.

}  // namespace

Result<> check_at_exit() {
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
                         const Declaration& declaration, bool may_have_other_jobs) {
  Writer writer(path, pool, {.sharing = std::nullopt});
  const Result<Writer::Run*> run = writer.open(
      declaration, {.run = declaration.id.run, .is_judge = true, .may_have_other_jobs = may_have_other_jobs});
  return run ? writer.close(kNoLimit) : fail(run.error());
}

}  // namespace tp
