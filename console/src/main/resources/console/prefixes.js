// Addresses and prefixes, as the coordinators write them.

export const DECIMAL = /^(0|[1-9]\d*)$/;
const MAPPED = '::ffff:';

const binary = (numbers, radix, width) => numbers.map((number) => parseInt(number, radix).toString(2).padStart(width, '0')).join('');

function bitsOfV4(address) {
  const octets = address.split('.');
  return octets.length === 4 && octets.every((octet) => DECIMAL.test(octet) && octet < 256) ? binary(octets, 10, 8) : null;
}

/** A URL's host is written as RFC 5952 has it, except for an IPv4-mapped address. */
function bitsOfV6(address) {
  const mapped = address.startsWith(MAPPED) && bitsOfV4(address.slice(MAPPED.length));
  if (mapped) return '0'.repeat(80) + '1'.repeat(16) + mapped;
  const url = `http://[${address}]`;
  if (!URL.canParse(url) || new URL(url).hostname !== `[${address}]`) return null;
  const [head, tail = []] = address.split('::').map((half) => half.split(':').filter(Boolean));
  return binary([...head, ...Array(8 - head.length - tail.length).fill('0'), ...tail], 16, 16);
}

/** As a text of 0s and 1s; null if it is no address. */
export const bitsOf = (address) => (address.includes(':') ? bitsOfV6(address) : bitsOfV4(address));

const isV6 = (prefix) => prefix.includes(':');

function leadingBits(prefix) {
  const [address, length] = prefix.split('/');
  return bitsOf(address).slice(0, length);
}

export const covers = (outer, inner) => isV6(outer) === isV6(inner) && leadingBits(inner).startsWith(leadingBits(outer));

function prefixOf(bits, v6) {
  const [width, group, radix, separator] = v6 ? [128, /.{16}/g, 16, ':'] : [32, /.{8}/g, 10, '.'];
  return `${bits.padEnd(width, '0').match(group).map((part) => parseInt(part, 2).toString(radix)).join(separator)}/${bits.length}`;
}

/** The prefixes that hold all other addresses, of both families. */
export function allBut(prefix) {
  const bits = leadingBits(prefix);
  return [prefixOf('', !isV6(prefix)), ...[...bits].map((bit, i) => prefixOf(bits.slice(0, i) + (1 - bit), isV6(prefix)))];
}
