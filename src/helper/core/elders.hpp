// News that spares helpers a look in a store that may be down. A few helpers keep it in memory: the oldest,
// spread over the failure domains. Others ask them, and they hand it on to those that take their place.
// All may die before that, so some others witness each piece of news, and hand it on if they must.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

// To a new elder, which fetches the sender's news before it answers. Some of that is an age, and only the one
// who asks can bound how long it was on its way.
struct Inherit {
  static constexpr uint16_t kType = 94;
  using Reply = NoReply;
  Address from;
  MSGPACK_DEFINE(from)
};

template <class News>
struct Told {
  static constexpr uint16_t kType = News::kType;
  using Reply = NoReply;
  News news;
  std::set<Incarnation> elders;  // That get it. Any other helper that does is a witness.
  MSGPACK_DEFINE(news, elders)
};

// So many that a majority is left after the failures that the pool bears, and one more.
std::vector<Identity> choose_elders(const Directory& directory);

class Elders {
 public:
  // Takes in an answer, to a question that was put at `asked`.
  template <class Question>
  using Take = std::function<void(const typename Question::Reply&, Instant asked)>;

  explicit Elders(Node& node);

  // An elder that does not get it goes without. Of several who tell the same, one finds the witnesses.
  template <class News>
  void tell(const News& news, bool with_witnesses = true) {
    const Told<News> told{news, elders()};
    const Inbox<Answer<NoReply>> unread(node_.loop);
    for (const Address& hearer : hearers(with_witnesses)) node_.ask(hearer, told, kFetchPatience, unread);
  }

  // `take` gets each answer, however late. This returns once it has `enough`, or only as
  // many elders are still silent as may be faulty.
  template <class Question>
  Task<> ask(Question question, Take<Question> take, std::function<bool()> enough) {
    if (enough()) co_return;
    const Inbox<bool> answers(node_.loop);
    const std::vector<Identity> all = choose_elders(node_.directory);
    const size_t spared = std::min<size_t>(node_.directory.failures(), all.size() / 3);
    for (const Identity& elder : all)
      scope_.spawn(ask_one(elder.address, question, kAskPatience, take, answers));
    for (size_t awaited = all.size() - spared; awaited > 0 && !enough(); --awaited) co_await answers;
  }

  // `hear` gets what this helper is told. A new elder gets all of this kind by an empty question.
  template <class News, class Question>
  void add_kind(std::function<void(const News&)> hear, Take<Question> take) {
    node_.rpc.serve<Told<News>>(Access::kPoolKey, [this, hear](const Told<News>& told, const Caller& caller) {
      hear(told.news);
      told.elders.contains(node_.self.incarnation) ? note_news() : witness(told.elders);
      caller.reply(NoReply());
    });
    kinds_.push_back([this, take](const Address& from, const Inbox<bool>& outcome) {
      scope_.spawn(ask_one(from, Question(), kFetchPatience, take, outcome));
    });
  }

  void drain();
  // False for the moment that a drainer needs to hand its news on.
  [[nodiscard]] bool is_free() const;

 private:
  static constexpr Duration kAskPatience = 500ms;
  static constexpr Duration kFetchPatience = 5s;

  template <class Question>
  Task<> ask_one(Address elder, Question question, Duration patience, Take<Question> take,
                 Inbox<bool> outcome) {
    const Inbox<Answer<typename Question::Reply>> answers(node_.loop);
    const Instant asked = node_.loop.now();
    node_.ask(elder, question, patience, answers);
    const Answer<typename Question::Reply> answer = co_await answers;
    if (answer.result) take(*answer.result, asked);
    outcome.push(answer.result.has_value());
  }

  void note_news();
  void witness(const std::set<Incarnation>& told);
  [[nodiscard]] std::set<Incarnation> elders() const;
  [[nodiscard]] std::vector<Address> hearers(bool with_witnesses) const;
  [[nodiscard]] bool is_elder() const { return elders().contains(node_.self.incarnation); }
  [[nodiscard]] std::vector<Identity> heirs() const;  // The elders that may lack this helper's news.
  Task<> watch();
  Task<> hand_on_news(Identity heir);
  Task<> inherit(Address from, Caller caller);

  Node& node_;
  std::vector<std::function<void(const Address& from, const Inbox<bool>& outcome)>> kinds_;
  bool has_news_ = false;
  std::set<Incarnation> informed_;
  std::set<Incarnation> asked_;
  std::optional<std::set<Incarnation>> relied_on_;  // The elders that were told all that it has witnessed.
  Instant drainer_leaves_at_ = Instant::max();
  Bell changed_;
  Scope scope_;
};

}  // namespace tp
