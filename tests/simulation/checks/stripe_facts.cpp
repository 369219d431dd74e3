#include "checks/stripe_facts.hpp"

namespace tp::sim {

Label StripeFacts::label_of(const Stripe& stripe) {
  std::vector<Label> members;
  for (const StripeMember& member : stripe.members) {
    const RecordHeader& header = member.header;
    members.push_back(history_.version({stripe.run, header.step, header.slot}, header.digest).label);
  }
  const auto [place, is_new] = labels_.try_emplace({members, stripe.row}, kFirstLabel + members_.size());
  if (is_new) {
    for (const Label member : members) stripes_.emplace(member, place->second);
    members_.push_back(std::move(members));
  }
  return place->second;
}

const std::vector<Label>& StripeFacts::members(Label stripe) const {
  return members_.at(stripe - kFirstLabel);
}

std::vector<Label> StripeFacts::stripes_of(Label record) const {
  std::vector<Label> stripes;
  for (auto [one, end] = stripes_.equal_range(record); one != end; ++one) stripes.push_back(one->second);
  return stripes;
}

std::optional<Label> StripeFacts::note_removed(const std::string& key) {
  const auto file = files_.extract(key);
  return file ? std::optional(file.mapped()) : std::nullopt;
}

bool StripeFacts::can_rebuild(const Version& version, const std::function<bool(const Host&)>& counts) const {
  const auto is_on_a_disk = [&](Label label) {
    return std::ranges::any_of(history_.cluster->hosts, [&](const Host& host) {
      return counts(host) && host.records.answers_for(label);
    });
  };
  const auto is_lacking = [&](Label record) {
    return record == version.label || (history_.versions.at(record).packs.empty() && !is_on_a_disk(record));
  };
  std::map<std::vector<Label>, int64_t> parities;  // By their records.
  return std::ranges::any_of(stripes_of(version.label), [&](Label stripe) {
    const bool is_stored =
        std::ranges::any_of(files_, [&](const auto& file) { return file.second == stripe; });
    return (is_stored || is_on_a_disk(stripe)) &&
           ++parities[members(stripe)] >= std::ranges::count_if(members(stripe), is_lacking);
  });
}

}  // namespace tp::sim
