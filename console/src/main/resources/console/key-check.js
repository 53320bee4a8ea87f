// Whether a link's key is one that its query could list. Any other is in no answer, and would seem to be quiet.
import { partsOf } from './format.js';

const LARGEST = { src_port: 65_535, dst_port: 65_535, proto: 255 };
const DECIMAL = /^(0|[1-9]\d*)$/;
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

/** @param field such as `dst_ip`, `dst_ip/24` or `dst_ip/24/56` */
function isAddressOf(text, field) {
  const [, v4Length, v6Length = 2 * v4Length] = field.split('/');
  const address = text.split('/')[0];
  const [bits, length] = address.includes(':') ? [bitsOfV6(address), v6Length] : [bitsOfV4(address), v4Length];
  if (!bits) return false;
  return v4Length ? text === `${address}/${length}` && !bits.includes('1', length) : text === address;
}

function isPartOf(part, field) {
  if (field.includes('@')) return part !== '';
  return field.includes('_ip') ? isAddressOf(part, field) : DECIMAL.test(part) && part <= (LARGEST[field] ?? 2 ** 32);
}

export function isKeyOf(text, fields) {
  const parts = partsOf(text);
  return parts.length === fields.length && parts.every((part, i) => isPartOf(String(part), fields[i]));
}
