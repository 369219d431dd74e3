#include "rank/uplink/opens.hpp"

namespace tp {

Task<Result<Joined>> Opens::open(std::shared_ptr<const Declaration> declaration, Duration timeout,
                                 bool awaits_store) {
  const Instant deadline = loop_.now() + timeout;
  std::string cause = "no answer";
  while (loop_.now() < deadline) {
    const Inbox<Result<Joined>> shared = share_call(*declaration, deadline - loop_.now(), awaits_store);
    const std::optional<Result<Joined>> outcome = co_await shared.until(deadline + kQueueSlack);
    if (outcome && (*outcome || outcome->error().permanent())) co_return *outcome;
    if (outcome) cause = outcome->error().message;
  }
  co_return fail(Code::kUnavailable, "cannot open {} within {:.3g} s; is the pool up? Last error: {}",
                 to_string(declaration->id), to_seconds(timeout), cause);
}

Inbox<Result<Joined>> Opens::share_call(const Declaration& declaration, Duration timeout, bool awaits_store) {
  const Inbox<Result<Joined>> outcome(loop_);
  const auto [waiting, is_new] = waiting_.try_emplace({serialize(declaration), awaits_store});
  waiting->second.push_back(outcome);
  if (is_new) scope_.spawn(call(declaration, timeout, awaits_store));
  return outcome;
}

Task<> Opens::call(Declaration declaration, Duration timeout, bool awaits_store) {
  const int64_t view = calls_.usable_view();
  const Open request{declaration, view, view != 0 && calls_.is_view_fresh(), awaits_store};
  const Question question{.run = {declaration.id, declaration.slot_count()},
                          .type = Open::kType,
                          .request = serialize(request),
                          .deadline = loop_.now() + timeout};
  const Result<PoolCalls::Answer> answer = co_await calls_.ask(question);
  const Result<Joined> outcome =
      answer.and_then([](const PoolCalls::Answer& got) { return deserialize<Opened>(got.reply.span()); })
          .map([this](Opened opened) {
            calls_.adopt(std::move(opened.view));
            return Joined{opened.uid, opened.is_finished, opened.is_unproved};
          });
  const auto waiting = waiting_.extract({serialize(declaration), awaits_store});
  for (const Inbox<Result<Joined>>& inbox : waiting.mapped()) inbox.push(outcome);
}

}  // namespace tp
