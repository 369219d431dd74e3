#include "writer/exit_check.hpp"

#include "writer/writer.hpp"

namespace tp {

Result<> check_at_exit() {
  constexpr Duration kNoLimit = 1h;  // Leaving has limits of its own.
  const WriterOptions options{.sharing = std::nullopt};
  std::map<std::pair<std::filesystem::path, Key>, Writer> writers;
  for (const std::shared_ptr<const LastWord>& word : Trail::take_owed()) {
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

}  // namespace tp
