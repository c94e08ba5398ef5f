#include "checkers/links.hpp"

#include "checkers/promise.hpp"

namespace tickgrid::sim {

LinksChecker::LinksChecker(Paths& paths) {
  paths.on_new_link = [this, &paths](NodeId node) {
    const bool is_central = Cluster::is_central(node);
    std::size_t& most = is_central ? most_of_a_central_machine : most_of_a_worker;
    most = std::max(most, paths.links_of(node));
    demand(most <= (is_central ? 256 : 128), "links", "node{} has links to {} other machines", node, most);
  };
}

}  // namespace tickgrid::sim
