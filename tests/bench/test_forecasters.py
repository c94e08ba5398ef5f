"""The forecasters' load, against a gateway that is made up here."""

import asyncio

from harness import forecasters
from harness.gateway import Gateway
from harness.local import ROOT


def test_a_client_goes_on_asking_while_no_answer_comes():
    async def scenario():
        requests = asyncio.Queue()

        async def never_answer(reader, writer):
            await requests.put((await reader.readuntil(b"\r\n\r\n"), writer))

        async with await asyncio.start_server(never_answer, "127.0.0.1", 0) as server:
            gateway = Gateway(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
            group = forecasters.ClientGroup([gateway], ROOT / "scenarios/tiny.toml")
            client = asyncio.create_task(forecasters.Client(10, group).run())
            held = [await requests.get() for _ in range(3)]
            client.cancel()
            await asyncio.gather(client, return_exceptions=True)
        return held, group.errors

    held, errors = asyncio.run(scenario())
    assert all(request.startswith(b"GET /v1/cells?") for request, _ in held)
    assert not errors
