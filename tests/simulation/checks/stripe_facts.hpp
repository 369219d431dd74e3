// Where the parity of each stripe is, and what can be rebuilt from it.
#pragma once

#include "checks/history.hpp"
#include "common/format/stripe.hpp"

namespace tp::sim {

class StripeFacts {
 public:
  explicit StripeFacts(History& history) : history_(history) {}

  // Stripes of the same records and row have one label, which no record has.
  Label label_of(const Stripe& stripe);
  static bool is_stripe(Label label) { return label >= kFirstLabel; }
  [[nodiscard]] const std::vector<Label>& members(Label stripe) const;
  [[nodiscard]] std::vector<Label> stripes_of(Label record) const;

  void note_stored(const std::string& key, Label stripe) { files_[key] = stripe; }
  // The stripe that the file held, if any.
  std::optional<Label> note_removed(const std::string& key);

  // From the store, and from the disks for which `counts` is true.
  [[nodiscard]] bool can_rebuild(const Version& version,
                                 const std::function<bool(const Host&)>& counts) const;

 private:
  static constexpr Label kFirstLabel = Label{1} << 40;

  History& history_;
  std::map<std::pair<std::vector<Label>, uint32_t>, Label> labels_;
  std::vector<std::vector<Label>> members_;
  std::multimap<Label, Label> stripes_;  // By record.
  std::map<std::string, Label> files_;   // Durable ones.
};

}  // namespace tp::sim
