import { create, fromBinary, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import { ClientFrameSchema, ServerFrameSchema, type HelloSchema } from "./generated/wildhearth/player_pb.js";
import type { Connection, ConnectionHandler } from "./transport.js";

export type ConnectToAddress = (address: string, handler: ConnectionHandler) => Connection;

export interface StandbyOptions {
  createHello: () => MessageInitShape<typeof HelloSchema>;
  /** Takes over `connection`, and returns the handler of its further events. */
  onReady: (connection: Connection) => ConnectionHandler;
}

const STANDBY_TIMEOUT_MILLIS = 5000;

/** A second connection, on which a gateway prepares the login of a player who is still connected elsewhere. */
export class Standby {
  private readonly connection: Connection;
  private readonly timer = setTimeout(() => this.cancel(), STANDBY_TIMEOUT_MILLIS);
  private successor?: ConnectionHandler;

  constructor(address: string, connectTo: ConnectToAddress, options: StandbyOptions) {
    this.connection = connectTo(address, {
      onOpen: () => {
        const hello = { ...options.createHello(), isStandby: true };
        this.connection.send(toBinary(ClientFrameSchema, create(ClientFrameSchema, { hello })));
      },
      onFrame: (bytes) => {
        if (this.successor) this.successor.onFrame(bytes);
        else if (isReady(bytes)) this.successor = options.onReady(this.connection);
        else this.cancel();
      },
      onClose: () => (this.successor ? this.successor.onClose() : this.cancel()),
    });
  }

  /** Has no effect on a connection that has been taken over. */
  cancel(): void {
    clearTimeout(this.timer);
    if (!this.successor) this.connection.close();
  }
}

/** Alternates between the application's own gateways and those that the latest welcome named. */
export class GatewayList {
  private addresses: string[] = [];
  private lastAddress?: string;
  private attemptIndex = Math.floor(Math.random() * 1000);
  private failureCount = 0;

  constructor(
    private readonly connect: (attemptIndex: number, handler: ConnectionHandler) => Connection,
    private readonly connectTo?: ConnectToAddress,
  ) {}

  /** Puts `currentAddress` last, because the list is used only once that gateway has failed. */
  recordWelcome(addresses: string[], currentAddress?: string): void {
    this.addresses = addresses.filter((address) => address !== currentAddress);
    this.lastAddress = currentAddress;
    this.failureCount = 0;
  }

  /** Each round tries the other learned gateways from a random one, one of the application's, and the last one used. */
  connectToNext(handler: ConnectionHandler): Connection {
    const { addresses, lastAddress } = this;
    const round = [
      ...addresses.map((_, index) => addresses[(this.attemptIndex + index) % addresses.length]),
      undefined,
    ];
    if (lastAddress) round.push(lastAddress);
    const address = round[this.failureCount++ % round.length];
    return this.connectTo && address ? this.connectTo(address, handler) : this.connect(this.attemptIndex++, handler);
  }
}

function isReady(bytes: Uint8Array): boolean {
  try {
    return fromBinary(ServerFrameSchema, bytes).isReady;
  } catch {
    return false;
  }
}
