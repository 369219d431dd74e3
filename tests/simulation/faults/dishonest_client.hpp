// A user's client that speaks to helpers by itself, about a run of its own, and breaks the protocol. It
// commits whatever it can, and the checks on records and votes judge what comes of it.
#pragma once

#include "scene.hpp"

namespace tp::sim {

class DishonestClient {
 public:
  explicit DishonestClient(Scene& scene);

  Task<> play();

 private:
  struct Forged {
    RecordKey key;
    Buffers record;
  };

  Task<> commit_unstaged_bytes(Slot slot);
  Task<> offer_parity_of_unstaged_bytes();
  Task<> reuse_a_ballot(Slot slot);
  Task<> stage_an_undecodable_record(Slot slot);

  Forged forge(Slot slot, uint32_t variant, bool decodes = true);
  // Adds what one helper gives for each block to its receipts.
  Task<> offer(Address helper, std::vector<Forged> blocks, std::vector<Receipts>& receipts);
  Task<std::vector<Receipts>> offer_to_two(std::vector<Forged> blocks);
  Task<std::optional<Staged>> prepare(RecordKey key, Receipts receipts);
  Task<> commit(RecordKey key, Staged staged);
  Task<> prepare_and_commit(RecordKey key, Receipts receipts);
  template <class Request>
  Task<Result<typename Request::Reply>> ask(Address helper, Request request, Buffers payload = {});
  Address any_helper();

  Scene& scene_;
  Random& random_;
  StepName step_;
};

}  // namespace tp::sim
