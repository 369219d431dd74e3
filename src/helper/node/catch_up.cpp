#include "helper/node/catch_up.hpp"

namespace tp {

Task<Result<>> catch_up_with_etcd(Node& node) {
  const KvTransaction nothing{.unchanged = {{std::string(keys::kBarrier), 0}}};
  const Result<KvOutcome> read = co_await node.transact(nothing);
  if (!read) co_return fail(read.error());
  if (node.directory.revision() >= read->revision) co_return Result<>();
  // The newest revision may be that of a key that nobody watches.
  const KvTransaction barrier{.puts = {{std::string(keys::kBarrier), node.self.id}}};
  const Result<KvOutcome> written = co_await node.transact(barrier);
  const Instant deadline = node.loop.now() + 2s;
  while (node.directory.revision() < read->revision && node.loop.now() < deadline)
    co_await sleep(node.loop, 5ms);
  if (node.directory.revision() >= read->revision) co_return Result<>();
  co_return fail(written ? Error{Code::kUnavailable, "etcd's changes do not reach it"} : written.error());
}

}  // namespace tp
