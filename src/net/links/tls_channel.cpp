// Left to itself, OpenSSL makes a system call or two for each record of 16 KiB. Here records are read and written
// in batches, in buffers that an idle link does not keep.
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "net/links/channel.hpp"
#include "net/links/wire.hpp"
#include "net/security/intake.hpp"

namespace tickgrid::net {
namespace {

constexpr std::size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
/// Small enough to stay in the processor's cache between the cipher and the kernel.
constexpr std::size_t kBatchBytes = 128 * KiB;

/// Room for a batch. A thread's channels borrow the same memory in turn, so that it stays in the processor's cache.
class BatchBuffer : public Buffer {
 public:
  void borrow() {
    if (capacity() == 0) std::swap<Buffer>(*this, spare());
    reserve(kBatchBytes + 2 * kRecordBytes);
  }
  void give_back() {
    clear();
    if (capacity() > 0) spare() = std::move(*this);
  }

 private:
  static Buffer& spare() {
    thread_local Buffer buffer;
    return buffer;
  }
};

class TlsChannel final : public Channel {
 public:
  TlsChannel(int socket, SSL_CTX* context, End end, u64 records_per_key)
      : socket_(make_plain_channel(socket)), ssl_(SSL_new(context)), records_per_key_(records_per_key) {
    BIO* const bio = BIO_new(bio_method());
    if (ssl_ == nullptr || bio == nullptr) throw std::bad_alloc();
    BIO_set_data(bio, this);
    SSL_set_bio(ssl_.get(), bio, bio);
    end == End::dialler ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
    if (end == End::listener) intake_.emplace(ssl_.get());
  }

  Transfer read(std::span<std::byte> first, std::span<std::byte> second) override {
    socket_drained_ = false;
    if (!established() && !handshake()) return {.blocked = true};
    // Another user of OpenSSL on this thread may have left an error, which SSL_get_error would take for this link's.
    if (ERR_peek_error() != 0) ERR_clear_error();
    Transfer transfer;
    for (std::span<std::byte> space : {first, second}) {
      while (!space.empty()) {
        if (socket_drained_ && unread_.empty() && SSL_pending(ssl_.get()) == 0) return {transfer.bytes, true};
        std::size_t count = 0;
        const int status = SSL_read_ex(ssl_.get(), space.data(), space.size(), &count);
        if (status != 1 && transfer.bytes > 0 && closed_) return transfer;
        if (status != 1) {
          require_only_blocked(status);
          return {transfer.bytes, true};
        }
        transfer.bytes += count;
        space = space.subspan(count);
      }
    }
    return transfer;
  }

  bool established() const override { return is_established_; }

  /// The peer can read nothing of a record until it has all of it.
  std::size_t withheld_bytes() const override { return records_.size() - records_written_ + kRecordBytes; }

  Transfer write(std::span<const iovec> pieces) override {
    if (!flush()) return {.blocked = true};
    Transfer transfer;
    // Short pieces share a record. The rest is encrypted from where it lies.
    std::array<std::byte, kRecordBytes> record;
    std::size_t filled = 0;
    for (const iovec& piece : pieces) {
      std::span rest(static_cast<const std::byte*>(piece.iov_base), piece.iov_len);
      while (!rest.empty() && !transfer.blocked) {
        const auto part = rest.first(std::min(rest.size(), kRecordBytes - filled));
        if (part.size() == kRecordBytes) {
          encrypt(part);
        } else {
          std::copy_n(part.data(), part.size(), record.data() + std::exchange(filled, filled + part.size()));
        }
        rest = rest.subspan(part.size());
        transfer.bytes += part.size();
        if (filled == kRecordBytes) encrypt({record.data(), std::exchange(filled, 0)});
        if (records_.size() >= kBatchBytes) transfer.blocked = !flush();
      }
    }
    if (filled > 0) encrypt({record.data(), filled});
    transfer.blocked = transfer.blocked || !flush();
    return transfer;
  }

 private:
  static BIO_METHOD* bio_method() {
    static BIO_METHOD* const method = [] {
      BIO_METHOD* const made = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "tickgrid link");
      BIO_meth_set_read_ex(made, [](BIO* bio, char* data, std::size_t size, std::size_t* count) {
        *count = of(bio).fetch(std::as_writable_bytes(std::span(data, size)));
        BIO_set_retry_read(bio);
        return *count > 0 ? 1 : 0;
      });
      BIO_meth_set_write_ex(made, [](BIO* bio, const char* data, std::size_t size, std::size_t* count) {
        of(bio).keep(std::as_bytes(std::span(data, size)));
        *count = size;
        return 1;
      });
      BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
      return made;
    }();
    return method;
  }

  static TlsChannel& of(BIO* bio) { return *static_cast<TlsChannel*>(BIO_get_data(bio)); }

  /// OpenSSL's own read-ahead would move all that it holds to the front of its buffer, once for each record.
  std::size_t fetch(std::span<std::byte> space) {
    if (unread_.empty()) read_ahead();
    const std::size_t count = std::min(space.size(), unread_.size());
    if (intake_ && !intake_->admits(unread_.first(count))) overfed_ = true;
    if (overfed_) return 0;
    std::copy_n(unread_.begin(), count, space.begin());
    unread_ = unread_.subspan(count);
    if (unread_.empty()) fetched_.give_back();
    return count;
  }

  /// Runs inside OpenSSL, through which no LinkError may be thrown.
  void read_ahead() {
    if (socket_drained_ || closed_) return;
    fetched_.borrow();
    try {
      const std::span space(fetched_.extend(kBatchBytes), kBatchBytes);
      const Transfer transfer = socket_->read(space, {});
      unread_ = space.first(transfer.bytes);
      socket_drained_ = transfer.blocked;
    } catch (const LinkError& error) {
      closed_ = error;
    }
  }

  void keep(std::span<const std::byte> record) {
    records_.borrow();
    records_.append(record);
  }

  /// A handshake's flights are small, and so always fit in a new socket's buffer.
  bool handshake() {
    ERR_clear_error();
    const int status = SSL_do_handshake(ssl_.get());
    flush();
    if (overfed_) throw Refusal("TLS: its handshake is too long");
    if (status != 1) require_only_blocked(status);
    if (status == 1) intake_.reset();
    return is_established_ = status == 1;
  }

  void require_only_blocked(int status) const {
    const int error = SSL_get_error(ssl_.get(), status);
    if (error == SSL_ERROR_SSL) {
      const long verdict = SSL_get_verify_result(ssl_.get());
      const std::string reason = take_tls_error();
      throw Refusal(fmt::format("TLS: {}", verdict == X509_V_OK ? reason : X509_verify_cert_error_string(verdict)));
    }
    if (closed_) throw *closed_;
    if (error != SSL_ERROR_WANT_READ) throw LinkError("closed by the other end");
  }

  void encrypt(std::span<const std::byte> plain) {
    if (++encrypted_records_ % records_per_key_ == 0 && SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1)
      throw LinkError(take_tls_error());
    std::size_t count = 0;
    if (SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &count) != 1) throw LinkError(take_tls_error());
  }

  /// Whether every record is now written.
  bool flush() {
    if (records_.empty()) return true;
    const iovec piece{records_.data() + records_written_, records_.size() - records_written_};
    records_written_ += socket_->write({&piece, 1}).bytes;
    if (records_written_ < records_.size()) return false;
    records_.give_back();
    records_written_ = 0;
    return true;
  }

  struct FreeSsl {
    void operator()(SSL* ssl) const { SSL_free(ssl); }
  };

  std::unique_ptr<Channel> socket_;
  std::unique_ptr<SSL, FreeSsl> ssl_;
  const u64 records_per_key_;
  u64 encrypted_records_ = 0;
  std::optional<Intake> intake_;  ///< at the listening end, until the peer has shown its certificate
  bool is_established_ = false;
  bool overfed_ = false;
  BatchBuffer fetched_;
  std::span<const std::byte> unread_;
  bool socket_drained_ = false;
  std::optional<LinkError> closed_;
  BatchBuffer records_;
  std::size_t records_written_ = 0;
};

}  // namespace

std::unique_ptr<Channel> make_tls_channel(int socket, const TlsContext& context, Channel::End end,
                                          u64 records_per_key) {
  return std::make_unique<TlsChannel>(socket, context.get(), end, records_per_key);
}

}  // namespace tickgrid::net
