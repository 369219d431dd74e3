#include "rank/uplink/scouts.hpp"

#include "common/protocol/tuning.hpp"

namespace tp {
namespace {

constexpr size_t kFirstWave = 4;
constexpr size_t kMostScouts =
    4 * kMostUsed;  // If an eighth is left, all of them miss once in 370,000 times.

}  // namespace

Scouts::~Scouts() {
  for (const auto& [link, address] : out_) rpc_.close(link);
}

void Scouts::send(const Address& address) {
  if (visited_.insert(address).second) out_[rpc_.open(address)] = address;
}

Address Scouts::look(const View& view, const std::vector<Address>& seeds) {
  const auto found = std::ranges::find_if(out_, [this](const auto& scout) {
    return rpc_.is_open(scout.first) && !rpc_.is_connecting(scout.first);
  });
  if (found != out_.end()) {
    rpc_.close(found->first);
    return out_.extract(found).mapped();
  }
  if (loop_.now() < next_wave_) return {};
  next_wave_ = loop_.now() + kLeastLate;
  const size_t goal = std::min(kFirstWave * (visited_.size() + 1), kMostScouts);
  const size_t start = loop_.random() >> 1U;
  for (size_t i = 0; i < std::max(view.helpers.size(), seeds.size()) && visited_.size() < goal; ++i) {
    if (i < seeds.size()) send(seeds[(start + i) % seeds.size()]);
    if (i < view.helpers.size()) send(view.helpers[(start + i) % view.helpers.size()].address);
  }
  return {};
}

}  // namespace tp
