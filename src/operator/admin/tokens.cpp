#include "operator/admin/tokens.hpp"

#include <fmt/format.h>

#include "common/base/wording.hpp"
#include "common/store/marks.hpp"
#include "common/store/open.hpp"
#include "operator/admin/admin_client.hpp"

namespace tp {
namespace {

Result<TokenIds> revoked_tokens(AdminClient& client) {
  Result<TokenIds> stored =
      open_store(client.pool().store, StoreAge::kMustExist).and_then([](const std::unique_ptr<Store>& store) {
        return read_marks(*store, kRevokedTokens);
      });
  const Result<RevokeTokens::Reply> refused = client.revoke({});
  if (!refused && !stored) {
    return fail(Code::kUnavailable, "cannot tell which tokens are revoked: {}; and {}",
                refused.error().message, stored.error().message);
  }
  TokenIds all = std::move(stored).value_or(TokenIds());
  if (refused) all.insert(refused->begin(), refused->end());
  return all;
}

Credentials first_unrevoked(const Key& pool_key, const std::string& user, const TokenIds& revoked) {
  for (uint32_t serial = 1;; ++serial) {
    Credentials token = derive_user_credentials(pool_key, user, serial);
    if (!revoked.contains(derive_token_id(token.key))) return token;
  }
}

// Those that count as silent too: they may have lost only etcd.
Printout tell_every_helper(AdminClient& client, const RevokeTokens& request) {
  const std::vector<Address>& seeds = client.pool().seeds;
  std::set<Address> listed;
  const Result<PoolStatus> status = client.pool_status();
  for (const HelperStatus& helper : status.value_or(PoolStatus()).helpers) {
    if (helper.state != HelperState::kLost && !helper.address.empty()) listed.insert(helper.address);
  }
  const std::vector<Address> helpers = status ? std::vector(listed.begin(), listed.end()) : seeds;
  const auto answers = client.revoke_on(helpers, request);
  std::vector<Address> silent;
  for (size_t i = 0; i < helpers.size(); ++i) {
    if (!answers[i]) silent.push_back(helpers[i]);
  }
  Printout told;
  told.lines = {
      fmt::format("Its connections have ended on {}.", counted(helpers.size() - silent.size(), "helper"))};
  constexpr std::string_view kLater = "will hear of it through etcd or the store";
  if (!status) {
    told.warnings = {
        fmt::format("The pool did not list its helpers, so only its seeds were asked. Others {}.", kLater)};
  } else if (!silent.empty()) {
    told.warnings = {
        fmt::format("These helpers did not answer, and {}: {}", kLater, fmt::join(silent, ", "))};
  }
  return told;
}

}  // namespace

Result<Credentials> current_token(const PoolFile& pool, const std::string& user) {
  AdminClient client(pool);
  return revoked_tokens(client).map(std::bind_front(first_unrevoked, pool.credentials.key, user));
}

Result<Printout> revoke_token(const PoolFile& pool, const std::string& user) {
  AdminClient client(pool);
  Result<TokenIds> revoked = revoked_tokens(client);
  if (!revoked) return fail(revoked.error());
  const Credentials token = first_unrevoked(pool.credentials.key, user, *revoked);
  revoked->insert(derive_token_id(token.key));
  RevokeTokens request{std::vector(revoked->begin(), revoked->end())};
  Printout told = tell_every_helper(client, request);
  // A helper writes if one can, so that the files belong to its account.
  request.records = true;
  const Result<> recorded =
      client.revoke(request)
          ? Result<>()
          : open_store(pool.store, StoreAge::kMustExist).and_then([&](const std::unique_ptr<Store>& store) {
              return add_marks(*store, kRevokedTokens, *revoked);
            });
  if (!recorded) {
    return fail(recorded.error().code,
                "the store has not recorded that the token is revoked: {}. {} Repeat the command once the "
                "store works, before you issue a new token",
                recorded.error().message, told.lines.front());
  }
  told.lines.insert(told.lines.begin(), fmt::format("Revoked token {} of {}.", token.serial, user));
  return told;
}

}  // namespace tp
