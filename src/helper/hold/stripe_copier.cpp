#include "helper/hold/stripe_copier.hpp"

#include "helper/hold/pack_rules.hpp"

namespace tp {

// With enough holders in different domains, it does not matter where the stripe's records are.
std::optional<Identity> StripeCopier::choose(const std::vector<Identity>& holders, bool may_share_domain) {
  std::erase_if(rests_until_, [this](const auto& item) { return item.second <= node_.loop.now(); });
  const std::vector<const HelperEntry*>& ring = node_.directory.ring();
  const uint64_t start = node_.loop.random() >> 1U;
  std::optional<Identity> near;
  for (size_t i = 0; i < ring.size(); ++i) {
    const Identity& helper = ring[(start + i) % ring.size()]->identity;
    if (helper.id == node_.self.id || rests_until_.contains(helper.incarnation) ||
        presence_.is_there(helper.incarnation) == false)
      continue;
    if (std::ranges::count(holders, helper.domain, &Identity::domain) == 0) return helper;
    if (may_share_domain && std::ranges::count(holders, helper.id, &Identity::id) == 0) near = helper;
  }
  return near;
}

Task<bool> StripeCopier::copy(StripeRef held, Cover cover) {
  const bool leaving = node_.draining();
  const bool may_share_domain = cover.lack == Cover::Lack::kCopy &&
                                (!leaving || node_.directory.domain_count() <= node_.directory.failures());
  std::vector<Identity> holders;
  if (!leaving) holders.push_back(node_.self);
  for (const Incarnation partner : cover.partners)
    holders.push_back(node_.directory.helper(partner)->identity);
  const size_t enough = 1 + (leaving ? node_.directory.failures() : holders.size());
  if (!choose(holders, may_share_domain)) co_return false;
  const Result<Stripe> stripe = co_await stripes_.load(held);
  if (!stripe) {
    if (leaving && stripe.error().code == Code::kCorrupt) stripes_.drop(held);
    co_return false;
  }
  Holders partners = cover.partners;
  partners.push_back(node_.self.incarnation);
  while (holders.size() < enough && held->entry) {
    const std::optional<Identity> helper = choose(holders, may_share_domain);
    if (!helper) co_return false;
    const bool is_taken = co_await give(*helper, partners, encode_stripe(*stripe));
    if (!is_taken) continue;
    holders.push_back(*helper);
    partners.push_back(helper->incarnation);
    add_partners(held->partners, {helper->incarnation});
  }
  if (holders.size() < enough) co_return false;
  node_.count(leaving ? "stripe_passed_to_peers" : "stripe_copied");
  if (leaving) stripes_.drop(held);
  co_return true;
}

Task<bool> StripeCopier::copy_to(StripeRef held, Identity helper) {
  const Result<Stripe> stripe = co_await stripes_.load(held);
  if (!stripe) co_return false;
  Holders partners = held->partners;
  partners.push_back(node_.self.incarnation);
  const bool is_taken = co_await give(helper, std::move(partners), encode_stripe(*stripe));
  if (is_taken) add_partners(held->partners, {helper.incarnation});
  co_return is_taken;
}

std::optional<Identity> StripeCopier::choose_fellow(const HeldStripe& held) {
  std::vector<Identity> holders{node_.self};
  for (const HeldStripe::Member& member : held.members) {
    if (const HelperEntry* helper = helper_with(node_.directory, member.holder, member.disk))
      holders.push_back(helper->identity);
  }
  return choose(holders, true);
}

Task<bool> StripeCopier::give_to_fellow(Identity helper, const Stripe& other) {
  return give(std::move(helper), {}, encode_stripe(other), node_.self.incarnation);
}

Task<bool> StripeCopier::give(Identity helper, Holders partners, Buffers bytes, Incarnation fellow) {
  const LinkId link = node_.peers.link(helper.address, Traffic::kRebuild);
  const TakeStripe request{helper.incarnation, std::move(partners), fellow};
  const Inbox<Result<NoReply>> answers(node_.loop);
  const Duration patience = patience_for(total_size(bytes));
  node_.rpc.call(link, request, {patience, std::move(bytes)}, answers.sink());
  const Result<NoReply> answer = co_await answers;
  if (answer) co_return true;
  if (answer.error().code == Code::kTimeout) node_.peers.reset(link);
  rests_until_[helper.incarnation] = node_.loop.now() + kPartnerPatience;
  co_return false;
}

}  // namespace tp
