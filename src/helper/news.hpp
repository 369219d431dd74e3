// News that spares other helpers a look in a store that may be down.
#pragma once

#include "node/node.hpp"

namespace tp {

// To every helper, this one included. A helper that does not get it goes without.
template <class News>
void tell_all(Node& node, const News& news) {
  constexpr Duration kPatience = 10s;
  const Inbox<Answer<NoReply>> unread(node.loop);
  for (const HelperEntry* helper : node.directory.ring())
    node.ask(helper->identity.address, news, kPatience, unread);
}

}  // namespace tp
