"""What plain TCP carries between two sets of machines: the limit for taking in a burst.

On each receiver:  tcp_limit.py receive --port 7300 --seconds 60
On each sender:    tcp_limit.py send --start-at UNIX_TIME --seconds 10 HOST:PORT ...

Each sender prints the GB/s that its receivers have confirmed. The limit is the sum.
"""

import argparse
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

PIECE_BYTES = 1 << 20


def drain(connection: socket.socket) -> None:
    buffer = bytearray(PIECE_BYTES)
    with connection:
        while connection.recv_into(buffer, PIECE_BYTES, socket.MSG_WAITALL):
            pass


def tcp_socket(congestion: str | None) -> socket.socket:
    made = socket.socket()
    made.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    if congestion:
        option = socket.TCP_CONGESTION  # type: ignore[attr-defined]
        made.setsockopt(socket.IPPROTO_TCP, option, congestion.encode())
    return made


def receive(host: str, port: int, seconds: float, congestion: str | None) -> None:
    with tcp_socket(congestion) as server:
        server.bind((host, port))
        server.listen(1024)
        server.settimeout(seconds)
        try:
            while True:
                threading.Thread(target=drain, args=(server.accept()[0],), daemon=True).start()
        except TimeoutError:
            pass


def stream(address: str, start_at: float, seconds: float, congestion: str | None) -> int:
    host, port = address.rsplit(":", 1)
    piece = bytes(PIECE_BYTES)
    sent = 0
    with tcp_socket(congestion) as connection:
        connection.connect((host, int(port)))
        time.sleep(max(0.0, start_at - time.time()))
        while time.time() < start_at + seconds:
            connection.sendall(piece)
            sent += len(piece)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)  # The receiver closes once it has read everything.
    return sent


def send(addresses: list[str], start_at: float, seconds: float, congestion: str | None) -> None:
    with ThreadPoolExecutor(len(addresses)) as threads:
        sent = sum(threads.map(lambda address: stream(address, start_at, seconds, congestion), addresses))
    print(f"{sent / (time.time() - start_at) / 1e9:.4f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("role", choices=["receive", "send"])
    parser.add_argument("addresses", nargs="*", help="one stream to each")
    parser.add_argument("--congestion", help="a congestion control, such as reno")
    parser.add_argument("--host", default="", help="to listen on [every address]")
    parser.add_argument("--port", type=int, default=7300)
    parser.add_argument("--seconds", type=float, default=10, help="to send for, or to wait for a sender")
    parser.add_argument("--start-at", type=float, default=time.time())
    options = parser.parse_intermixed_args()
    if options.role == "receive":
        receive(options.host, options.port, options.seconds, options.congestion)
    else:
        send(options.addresses, options.start_at, options.seconds, options.congestion)


if __name__ == "__main__":
    main()
