{{ config(materialized='view') }}

select sale.sold_on, product.name, sale.quantity * product.price as amount
from {{ source('shop', 'sale') }} as sale
join {{ ref('product') }} as product using (sku)
