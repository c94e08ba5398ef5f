# exclusive categories from a dwarf profile
import sys,re,collections,subprocess
out=subprocess.run(['perf','script','-i',sys.argv[1],'-F','ip,sym','--no-inline'],capture_output=True,text=True).stdout
R=['__x64_sys_sendmsg','__x64_sys_epoll_wait','__x64_sys_recvmsg','asm_exc_page_fault','__x64_sys_','handshake|ossl_statem|Inbound::greet|read_answer','net::account','resident_bytes','SSL_read','SSL_write','TlsChannel::read','TlsChannel::write','Neighbours::find','tighten','loose','append_tight','weight_of','decode_message','encode_message','put_in_envelope','MessageReader','LinkMeter','FrameReceiver','FrameSender','SentLog','Reporter','Worker::follow','TickLoop','Worker::','Links::poll','Inbound','SocketSet','Router::advance','routing::','net::Links::|Outbound','Loop::sleep','Loop::']
c=collections.Counter();n=0
for b in out.split('\n\n'):
    if not b.strip(): continue
    n+=1; c[next((r for r in R if re.search(r,b)),'other')]+=1
print(n,'; '.join(f'{k} {100*v/n:.1f}' for k,v in c.most_common()))
