import { create, fromBinary, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import { ClientFrameSchema, ServerFrameSchema, type HelloSchema } from "./generated/wildhearth/player_pb.js";
import { QueuePositionTracker } from "./queue-position-tracker.js";
import type { Connection, ConnectionHandler } from "./transport.js";

export type ConnectToAddress = (address: string, handler: ConnectionHandler) => Connection;

type ConnectToTarget = (handler: ConnectionHandler) => Connection;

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

/**
 * Selects gateways in rounds. Each tries those that a gateway last listed, in a new random order so that clients do not
 * move together, then one of the application's, and then the one that failed before the round.
 */
export class GatewayList {
  private addresses: string[] = [];
  /** `undefined` stands for one of the application's gateways. */
  private untriedAddresses: (string | undefined)[] = [];
  private lastAddress?: string;
  private lastTarget?: ConnectToTarget;
  /** The gateway of the next attempt, if one holds a queue position for the client. */
  private queueTarget?: ConnectToTarget;
  private queuePositions = new QueuePositionTracker<ConnectToTarget>();
  private attemptIndex = Math.floor(Math.random() * 1000);

  constructor(
    private readonly connect: (attemptIndex: number, handler: ConnectionHandler) => Connection,
    private readonly connectTo?: ConnectToAddress,
  ) {}

  /** Starts a new round. Empty `addresses` only mean that a gateway reveals none, so the known ones stay. */
  updateAddresses(addresses: string[], currentAddress?: string): void {
    if (addresses.length > 0 && this.connectTo) this.addresses = addresses;
    this.lastAddress = currentAddress;
    this.untriedAddresses = [];
  }

  /** Connects to `address`, or else to the gateway of the client's queue position, or else to the next of the round. */
  connectToNext(handler: ConnectionHandler, address?: string): Connection {
    const queueTarget = this.queueTarget ?? this.queuePositions.recordFailure();
    this.queueTarget = undefined;
    this.lastTarget = queueTarget && !address ? queueTarget : this.createTarget(address ?? this.selectAddress());
    return this.lastTarget(handler);
  }

  /** Records the current gateway's report. Returns false if the client should reconnect for a better position. */
  acceptQueuePosition(position: number): boolean {
    this.queueTarget = this.lastTarget && this.queuePositions.recordPosition(this.lastTarget, position);
    return !this.queueTarget;
  }

  /** Makes the next attempt go to the current gateway. */
  keepGateway(): void {
    this.queueTarget = this.lastTarget;
  }

  recordLogin(): void {
    this.queuePositions = new QueuePositionTracker();
  }

  /** Returns a random listed gateway other than `address`, if there is one. */
  findOtherAddress(address?: string): string | undefined {
    const others = this.addresses.filter((other) => other !== address);
    return others[Math.floor(Math.random() * others.length)];
  }

  private createTarget(address?: string): ConnectToTarget {
    const { connect, connectTo } = this;
    if (connectTo && address) return (handler) => connectTo(address, handler);
    const attemptIndex = this.attemptIndex++;
    return (handler) => connect(attemptIndex, handler);
  }

  private selectAddress(): string | undefined {
    if (this.untriedAddresses.length === 0) {
      const { addresses, lastAddress } = this;
      this.untriedAddresses = [
        ...addresses
          .filter((address) => address !== lastAddress)
          .map((address) => ({ address, sortKey: Math.random() }))
          .sort((first, second) => first.sortKey - second.sortKey)
          .map(({ address }) => address),
        undefined,
        ...addresses.filter((address) => address === lastAddress),
      ];
    }
    return this.untriedAddresses.shift();
  }
}

function isReady(bytes: Uint8Array): boolean {
  try {
    return fromBinary(ServerFrameSchema, bytes).isReady;
  } catch {
    return false;
  }
}
