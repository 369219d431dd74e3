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
                         const Declaration& declaration, const std::string& jobs_run) {
  Writer writer(path, pool, {.sharing = std::nullopt});
  const std::string& name = declaration.id.run;
  const Result<Writer::Run*> run =
      writer.open(declaration, {.run = name, .is_judge = true, .may_have_other_jobs = name != jobs_run});
  return run ? writer.close(kNoLimit) : fail(run.error());
}

}  // namespace tp
