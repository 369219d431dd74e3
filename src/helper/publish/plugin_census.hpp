// Helpers may lack a plug-in, or have different builds of it, and a result that is merged from two builds is
// the answer of neither. So the first build that answers in a pass is the only one that counts in it. This is
// what the pass has learnt of who has that build. No I/O.
#pragma once

#include "common/analysis/analysis.hpp"
#include "common/env/address.hpp"

namespace tp {

class PluginCensus {
 public:
  // Empty until a helper has loaded the plug-in.
  [[nodiscard]] const std::string& build() const { return build_; }
  [[nodiscard]] const std::vector<Address>& holders() const { return holders_; }
  [[nodiscard]] bool lacks(const Address& helper) const;

  // Takes in a helper's answer. False if that helper is of no use to this pass, as a silent one is too.
  bool note(const Address& helper, const Result<ShareOutcome>& answer);

  // For when no helper is left to ask. kInvalid if the plug-in is to be recorded as failed, and kUnavailable
  // if another attempt may find it.
  [[nodiscard]] Error verdict(bool is_last_try) const;

 private:
  std::string build_;
  std::vector<Address> holders_;
  std::vector<Address> lacking_;
  std::optional<std::string> cause_;  // As a helper has given it.
  bool may_pass_ = false;
};

}  // namespace tp
