#include "helper/publish/plugin_census.hpp"

#include <algorithm>

namespace tp {

bool PluginCensus::lacks(const Address& helper) const { return std::ranges::count(lacking_, helper) > 0; }

bool PluginCensus::note(const Address& helper, const Result<ShareOutcome>& answer) {
  if (answer ? answer->kind == ShareOutcome::kInterrupted : answer.error().code == Code::kInvalid)
    return true;
  const bool has_run = answer && answer->kind <= ShareOutcome::kFailed;
  if (has_run && build_.empty()) build_ = answer->build;
  std::erase(lacking_, helper);
  if (has_run && answer->build == build_) {
    if (std::ranges::count(holders_, helper) == 0) holders_.push_back(helper);
    return true;
  }
  std::erase(holders_, helper);
  lacking_.push_back(helper);
  may_pass_ = may_pass_ || !answer || answer->kind == ShareOutcome::kUnreadable;
  // Of several causes the same one is kept, whichever comes first.
  if (answer && !has_run && (!cause_ || answer->bytes < *cause_)) cause_ = answer->bytes;
  return false;
}

Error PluginCensus::verdict(bool is_last_try) const {
  if (!build_.empty())
    return {Code::kUnavailable, fmt::format("no helper is left with the plug-in's build {}", build_)};
  if (!cause_) return {Code::kUnavailable, "no helper has answered for the plug-in"};
  return {may_pass_ && !is_last_try ? Code::kUnavailable : Code::kInvalid, *cause_};
}

}  // namespace tp
