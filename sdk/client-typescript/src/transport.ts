export interface Connection {
  /** The gateway's `host:port`, unless the connection goes through a relay. */
  readonly address?: string;
  send(frame: Uint8Array<ArrayBuffer>): void;
  /** The handler receives no event afterwards. */
  close(): void;
}

export interface ConnectionHandler {
  onOpen(): void;
  onFrame(frame: Uint8Array): void;
  onClose(): void;
}

/** Connects to a gateway's `host:port`. */
export function connectGateway(address: string, handler: ConnectionHandler): Connection {
  return { ...connectWebSocket(`wss://${address}/play`, handler), address };
}

export function connectWebSocket(url: string, handler: ConnectionHandler): Connection {
  const socket = new WebSocket(url);
  socket.binaryType = "arraybuffer";
  socket.onopen = () => handler.onOpen();
  socket.onmessage = (event: MessageEvent<ArrayBuffer>) => handler.onFrame(new Uint8Array(event.data));
  // Node.js reports a failed handshake only as an error.
  socket.onclose = socket.onerror = () => {
    socket.onclose = socket.onerror = null;
    handler.onClose();
  };
  return {
    send: (frame) => socket.send(frame),
    close() {
      socket.onopen = socket.onmessage = socket.onclose = null;
      // The `ws` package reports an aborted handshake as an error, and throws it if there is no listener.
      socket.onerror = () => undefined;
      socket.close();
    },
  };
}
