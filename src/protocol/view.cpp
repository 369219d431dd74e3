#include "protocol/view.hpp"

#include <set>

#include "base/digest.hpp"

namespace tp {

View::View(int64_t version, const std::vector<Address>& helpers) : version_(version) {
  for (const Address& address : helpers) width_ = std::max(width_, static_cast<uint32_t>(address.size()));
  for (const Address& address : helpers) addresses_.append(address).append(width_ - address.size(), ' ');
}

Address View::at(size_t position) const {
  const std::string_view padded = std::string_view(addresses_).substr(position * width_, width_);
  return Address(padded.substr(0, padded.find(' ')));
}

size_t View::machines() const {
  std::set<std::string> hosts;
  for (size_t position = 0; position < size(); ++position) hosts.emplace(host_of(at(position)));
  return hosts.size();
}

Address View::choice(uint64_t group, uint64_t preference) const {
  const size_t helpers = size();
  preference %= helpers;
  const size_t offset = preference == 0 ? 0 : 1 + (mix(group, 0) % helpers + preference) % (helpers - 1);
  return at((group + offset) % helpers);
}

uint32_t group_size(const Declaration& declaration) {
  constexpr uint32_t kLeastGroups = 48;  // So that a small simulation still spreads over many helpers.
  constexpr uint32_t kLargestGroup = 40;
  return std::clamp(declaration.slot_count() / kLeastGroups, 1U, kLargestGroup);
}

uint64_t group_count(const Declaration& declaration) {
  const uint32_t size = group_size(declaration);
  return (declaration.slot_count() + size - 1) / size;
}

}  // namespace tp
