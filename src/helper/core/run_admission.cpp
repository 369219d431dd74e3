#include "helper/core/run_admission.hpp"

#include "common/base/wording.hpp"

namespace tp {
namespace {

// Over 40 runs of the largest declaration, or 20,000 ordinary ones. etcd has 2 GiB by default.
constexpr uint64_t kMostCurrentBytes = 16'000'000;
constexpr uint64_t kMostWrittenBytes = 8 * kMostCurrentBytes;
constexpr Duration kHistoryLasts = 20min;  // With a compaction every 10 minutes.

}  // namespace

RunAdmission::RunAdmission(Node& node, UserMeter& users) : node_(node), users_(users) {
  node_.directory.observe([this] {
    for (const RunId& run : node_.directory.changed_runs()) note_change(run);
    forget_old_writes();
  });
}

void RunAdmission::note_change(const RunId& run) {
  const RunRef hint = node_.directory.hint(run);
  if (const auto old = hints_.find(run); old != hints_.end()) {
    if (hint && hint->modified == old->second.revision) return;
    shares_[old->second.owner].current_bytes -= old->second.bytes;
    hints_.erase(old);
  }
  if (!hint || hint->owner.empty()) return;
  const Write& write = hints_[run] = {hint->owner, serialize(*hint).size(), hint->modified};
  history_.emplace_back(node_.loop.now(), write);
  shares_[write.owner].current_bytes += write.bytes;
  shares_[write.owner].written_bytes += write.bytes;
}

void RunAdmission::forget_old_writes() {
  for (; !history_.empty() && node_.loop.now() - history_.front().first > kHistoryLasts; history_.pop_front())
    shares_[history_.front().second.owner].written_bytes -= history_.front().second.bytes;
}

Result<> RunAdmission::check_entering(const std::string& user) {
  forget_old_writes();
  const Share& share = shares_[user];
  if (share.current_bytes >= kMostCurrentBytes) {
    return fail(Code::kUnavailable,
                "the declarations of the runs that user '{}' has in use take {}, which is the most: finish "
                "or close some",
                user, size_text(kMostCurrentBytes));
  }
  if (share.written_bytes < kMostWrittenBytes) return {};
  return fail(Code::kUnavailable,
              "the runs of user '{}' have written {} to etcd in {} minutes, which is the most: open fewer",
              user, size_text(kMostWrittenBytes), kHistoryLasts / 1min);
}

Task<Result<>> RunAdmission::check_declaring(std::string user, uint64_t bytes) {
  users_.note_active(user);
  if (bytes > Allowances::kSmallDeclarationBytes) co_await users_.await_news(user);
  co_return users_.allowances().check_declaration(user, bytes);
}

}  // namespace tp
