#include "protocol/state_machine.hpp"

#include "protocol/timing/etcd.hpp"

namespace tickgrid::protocol {

Duration Transaction::timeout() const { return read_all ? kEtcdReadAllTimeout : kEtcdTransactionTimeout; }

}  // namespace tickgrid::protocol
